package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimLoop;
import io.probekv.sim.cluster.SimCluster;
import java.util.List;
import org.junit.jupiter.api.Test;

final class AttemptFaultsTest {
  @Test
  void forwardedCopyOfADecisionIsNotCopiedAgain() {
    SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 1));
    int leaderId = cluster.getLeaderId(1);
    // Only a decision from its coordinator's server is forwarded, so that server is the follower.
    int coordinatorId = leaderId % 3 + 1;
    new AttemptFaults(cluster, shardId -> {}).start();
    List<Envelope> decisions =
        cluster.getNetwork().recordMessages(sent -> sent.message() instanceof ShardMessage.Decide);
    TxnId txnId = new TxnId(coordinatorId, 0, 1, 1);
    SimLoop coordinator = cluster.getServer(coordinatorId).getProcess().getLoop(0);

    coordinator.submitTask(
        () -> {
          coordinator.send(coordinatorId, new ShardMessage.Withdraw(1, txnId, 1, 1));
          coordinator.send(leaderId, new ShardMessage.Decide(1, txnId, 1, ShardMessage.ABORTED));
        });
    cluster.getSimulator().runForMs(1000);

    assertThat(decisions).extracting(Envelope::to).containsExactly(leaderId, leaderId);
  }
}
