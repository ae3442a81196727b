package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokenLinkTest {
  /** The two loops of each of five servers share their connections. Those of three do not. */
  @ParameterizedTest
  @ValueSource(ints = {3, 5})
  void transactionsOverAllShardsCommitWhileTwoLeadersCannotReachEachOther(int serverCount)
      throws Exception {
    try (LocalCluster cluster =
            LocalCluster.startTemporary(ClusterSettings.createSmall(serverCount, serverCount));
        ProbeKvClient client = ProbeKvClient.connect(cluster.getConnectString())) {
      cluster.blockPeers(1, List.of(2));
      cluster.blockPeers(2, List.of(1));
      // Servers poll their lists of blocked peers.
      Thread.sleep(1000);
      List<Write> writes = new ArrayList<>();
      for (int i = 0; i < 20; i++) {
        writes.add(new Write.Add(Key.of("counter:" + i), 1, Write.NO_FLOOR));
      }
      for (int round = 0; round < writes.size(); round++) {
        // The first key selects the coordinator.
        Collections.rotate(writes, 1);
        client.write(List.copyOf(writes));
      }
      assertThat(writes).allMatch(write -> client.getLong(write.key().toString()) == writes.size());
    }
  }
}
