package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import org.junit.jupiter.api.Test;

/** An accepted loss excuses only the votes that precede it. */
final class VoteAfterLossTest extends LostDiskFixture {
  @Test
  void commitTimestampBelowAVoteFromAfterTheLossStopsTheServer() {
    destroyDisks(listFollowers(2));
    acceptLoss(2);
    cluster.waitUntilHealthy();
    Runnable resume =
        holdMessages(
            message -> message instanceof ShardMessage.Decide decide && decide.shardId() == 2);
    assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    simulator.runForMs(50);
    resume.run();

    Envelope held = heldMessages.get(0);
    ShardMessage.Decide decide = (ShardMessage.Decide) held.message();
    network.deliverMessage(
        new Envelope(
            held.from(),
            held.to(),
            new ShardMessage.Decide(2, decide.txnId(), decide.startTimestamp(), 1)));
    assertThatThrownBy(() -> simulator.runForMs(1000)).hasMessageContaining("with vote timestamp");
  }
}
