package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A retained copy's log has a split that it never applied, and later commits of the parent. */
final class RetainedSplitTest extends LostDiskFixture {
  private static final int PARENT_ID = 2;
  private static final int CHILD_ID = 3;

  @Test
  void listedTimeOfTheChildPrecedesItsMissingCommit() {
    SimServer leader = getLeader(PARENT_ID);
    Key parentKey = cluster.findKey(PARENT_ID, "padding");
    assertThat(parentKey.getSlot()).isLessThan(secondKey.getSlot());
    commitWrite(coordinator, createAdd(secondKey, 1));
    simulator.runForMs(6000);
    network.addFilter(this::hideCommitIndexFromObserver);
    splitAt(secondKey.getSlot());
    Instant beforeChildCommit = getTime();
    commitWrite(coordinator, createAdd(secondKey, 1));
    simulator.runForMs(1000);
    commitWrite(coordinator, createAdd(parentKey, 1));
    simulator.runForMs(500);
    observer.kill();
    moveReplica(PARENT_ID, observer);
    List<SimServer> victims =
        Stream.of(observer, coordinator, leader)
            .map(source -> moveReplica(CHILD_ID, source))
            .toList();

    destroyDisks(victims);
    acceptLoss(0);

    String loss = operator.findLoss(CHILD_ID).formatDescription();
    assertThat(loss).contains("only copy");
    assertThat(Instant.parse(loss.replaceAll(".* after (.*) is missing", "$1")))
        .isBefore(beforeChildCommit);
  }

  /** The observer then applies nothing, as after a restart whose store is behind its log. */
  private boolean hideCommitIndexFromObserver(Envelope envelope) {
    if (envelope.to() != observer.getId()
        || !(envelope.message() instanceof RaftMessage.Append append)
        || append.groupId() != PARENT_ID
        || append.commitIndex() == 0) {
      return true;
    }
    network.deliverMessage(
        new Envelope(
            envelope.from(),
            envelope.to(),
            new RaftMessage.Append(
                PARENT_ID,
                append.sender(),
                append.header(),
                append.membershipIndex(),
                append.previous(),
                append.entries(),
                0,
                append.roundTripMs(),
                append.incarnations(),
                append.termLeaders())));
    return false;
  }

  private Instant getTime() {
    return Instant.EPOCH.plus(
        coordinator.getProcess().getLoop(0).getWallClockMicros(), ChronoUnit.MICROS);
  }
}
