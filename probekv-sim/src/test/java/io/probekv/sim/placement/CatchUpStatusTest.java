package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.cluster.SimServer;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** A server's readiness follows from the wait reasons of its replicas. */
final class CatchUpStatusTest {
  @Test
  void restartedFollowerHasAWaitReasonUntilItHasTheLeadersCommits() {
    PlacementFixture fixture = new PlacementFixture(1, 3, 1);
    SimServer follower = fixture.cluster.getServer(fixture.cluster.getLeaderId(1) % 3 + 1);
    follower.kill();
    fixture.simulator.runForMs(1_000);
    AtomicBoolean dropsEntries = new AtomicBoolean(true);
    fixture
        .cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(dropsEntries.get()
                    && envelope.to() == follower.getId()
                    && envelope.message() instanceof RaftMessage.Append append
                    && !append.entries().isEmpty()));
    follower.start();
    fixture.simulator.runForMs(500);

    ReplicaStatus behind = follower.findStatus(1);
    assertThat(behind.role()).isEqualTo(ReplicaStatus.Role.FOLLOWER);
    assertThat(behind.leaderId()).isNotZero();
    assertThat(behind.waitReason()).isEqualTo("catching up with the leader's log");

    dropsEntries.set(false);
    fixture.waitUntil("the catch-up", 5_000, () -> follower.findStatus(1).waitReason().isEmpty());
  }
}
