package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The idle timeout of RESP transactions, on a server with a limit of 1 s. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RespIdleTimeoutTest {
  @Test
  void bufferedWritesRestartTheIdleTimeoutOfTheirOwnTransaction() throws Exception {
    ClusterSettings settings =
        ClusterSettings.createSmall(1, 1).withServerArguments("--idle-timeout-ms=1000");
    try (LocalCluster cluster = LocalCluster.startTemporary(settings);
        RespClient active = new RespClient(cluster.getServers().get(0).respAddress());
        RespClient idle = new RespClient(cluster.getServers().get(0).respAddress())) {
      assertThat(idle.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE idle", "TXN.SET idle 1"))
          .containsExactly("+OK", "nil", "+OK");
      assertThat(active.runPipeline("TXN.BEGIN", "TXN.GETFORUPDATE active"))
          .containsExactly("+OK", "nil");
      for (int i = 0; i < 20; i++) {
        Thread.sleep(100);
        assertThat(active.runCommand("TXN.SET active " + i)).isEqualTo("+OK");
      }
      assertThat(active.runPipeline("TXN.COMMIT", "GET active")).containsExactly("+OK", "19");
      assertThat(idle.runCommand("TXN.COMMIT")).startsWith("-TXN_TIMEOUT");
    }
  }
}
