package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.Incarnation;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import org.junit.jupiter.api.Test;

/** A lost disk has sent a message of a child whose split no remaining disk or map has. */
final class UnknownGroupTest extends LostDiskFixture {
  private static final int CHILD_ID = 3;

  @Test
  void emptyReplicaOfAGroupThatExistsNowhereIsNotReported() {
    Incarnation sender = new Incarnation(coordinator.getId(), 0, 1);
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            observer.getId(),
            new RaftMessage.VoteRequest(CHILD_ID, sender, 2, 1, true, new LogPosition(1, 1), 1)));
    simulator.runForMs(3000);

    assertThat(observer.findStatus(CHILD_ID)).isNotNull();
    assertThat(observer.getStatuses()).extracting(ReplicaStatus::groupId).doesNotContain(CHILD_ID);
    cluster.waitUntilHealthy();
  }
}
