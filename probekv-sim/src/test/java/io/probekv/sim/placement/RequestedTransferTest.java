package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.cluster.SimCluster;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator chooses a group's leader under payment load. */
final class RequestedTransferTest {
  private final PlacementFixture fixture = new PlacementFixture(1, 3, 3);
  private final SimCluster cluster = fixture.cluster;

  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void eachVoterBecomesTheLeaderInTurn(int groupId) {
    for (int serverId : new int[] {1, 2, 2, 3, 1}) {
      assertThat(requestTransfer(groupId, serverId)).isEqualTo(new Reply.Ok());
      assertThat(cluster.getLeaderId(groupId)).isEqualTo(serverId);
    }
    fixture.checkFinalState();
  }

  @Test
  void unknownShardAndServerWithoutAReplicaAreRefused() {
    assertFailure(requestTransfer(-1, 1), ErrorCode.ERR, "shard -1 does not exist");
    assertFailure(requestTransfer(1, 4), ErrorCode.ERR, "server 4 is not among the voters");
  }

  @Test
  void stoppedServerGetsNoLeadership() {
    fixture.simulator.runForMs(2000);
    int leaderId = cluster.getLeaderId(1);
    int followerId = leaderId == 1 ? 2 : 1;
    cluster.getServer(followerId).kill();
    fixture.simulator.runForMs(5000);

    assertFailure(requestTransfer(1, followerId), ErrorCode.UNAVAILABLE, "no recent report");
    assertThat(cluster.getLeaderId(1)).isEqualTo(leaderId);
  }

  @Test
  void formerLeaderOfAShardWithoutAQuorumIsNotReportedAsItsLeader() {
    int leaderId = cluster.getLeaderId(1);
    cluster
        .getNetwork()
        .addFilter(
            sent ->
                !(sent.message() instanceof RaftMessage) || sent.message().getRoutingKey() != 1);
    fixture.simulator.runForMs(5000);
    assertThat(cluster.getLeaderId(1)).isZero();

    assertThat(requestTransfer(1, leaderId)).isInstanceOf(Reply.Failure.class);
  }

  private Reply requestTransfer(int groupId, int serverId) {
    // A new placement leader has no reports. The command repeats its request instead.
    fixture.simulator.runForMs(2000);
    return fixture.sendRequest(new ClusterRequest.TransferLeader(groupId, serverId));
  }

  private static void assertFailure(Reply reply, ErrorCode expectedCode, String expectedText) {
    assertThat(((Reply.Failure) reply).code()).isEqualTo(expectedCode);
    assertThat(((Reply.Failure) reply).message()).contains(expectedText);
  }
}
