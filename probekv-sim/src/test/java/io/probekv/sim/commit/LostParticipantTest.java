package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import org.junit.jupiter.api.Test;

/** Shard 1 has a prepare whose other participant is a child that no surviving map has. */
final class LostParticipantTest extends LostDiskFixture {
  private static final int LOST_CHILD_ID = 77;

  @Test
  void prepareAbortsOnlyOnceEveryShardHasConfirmedItsSlots() {
    Runnable resumePrepares = holdMessages(message -> message instanceof ShardMessage.Prepare);
    var unused = startCommit();
    simulator.runForMs(20);
    coordinator.kill();
    resumePrepares.run();
    heldMessages.forEach(this::deliverWithLostParticipant);
    waitUntilPrepared(1);

    Runnable resumeQueries =
        holdMessages(
            message -> message instanceof ShardMessage.QuerySlots query && query.shardId() == 2);
    destroyDisks(listFollowers(2));
    acceptLoss(2);
    assertThat(getStats(1).preparedCount()).isEqualTo(1);

    resumeQueries.run();
    simulator.runForMs(3000);
    assertThat(readBothKeys()).containsOnlyNulls();
  }

  private void deliverWithLostParticipant(Envelope envelope) {
    ShardMessage.Prepare prepare = (ShardMessage.Prepare) envelope.message();
    if (prepare.shardId() == 1) {
      network.deliverMessage(
          new Envelope(
              envelope.from(),
              envelope.to(),
              new ShardMessage.Prepare(
                  1,
                  prepare.txnId(),
                  prepare.waitId(),
                  prepare.options(),
                  prepare.startTimestamp(),
                  prepare.lockToken(),
                  prepare.holdsAllLocks(),
                  prepare.maxAddWaitMs(),
                  new int[] {1, LOST_CHILD_ID},
                  prepare.writes(),
                  prepare.conditions(),
                  prepare.logicalWrites(),
                  prepare.deadlineTimestamp(),
                  prepare.omitsRangeChecks(),
                  prepare.keepsRecordUntilDeadline())));
    }
  }
}
