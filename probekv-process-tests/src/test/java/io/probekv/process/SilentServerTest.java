package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.cluster.ClusterSettings;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.common.ServerReplies;
import io.probekv.client.ClientOptions;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An operator's query of all servers reports what it has when one does not answer. */
@Timeout(120)
final class SilentServerTest {
  @Test
  void queryReturnsTheOtherRepliesAndNamesThePausedServer() throws Exception {
    try (LocalCluster cluster = LocalCluster.startTemporary(ClusterSettings.createSmall(3, 3))) {
      cluster.pauseServer(3);

      ServerReplies<InspectReply.Locks> result =
          ServerReplies.queryServers(
              List.of(cluster.getServer(1).address()),
              ClientOptions.DEFAULT,
              new InspectRequest.GetLocks(10),
              InspectReply.Locks.class);
      cluster.resumeServer(3);

      assertThat(result.replies()).containsOnlyKeys(1, 2);
      assertThat(result.errors()).isEqualTo(Map.of(3, "no reply within 3000 ms"));
    }
  }
}
