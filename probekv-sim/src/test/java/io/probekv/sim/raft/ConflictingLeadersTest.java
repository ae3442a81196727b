package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator trusts an old copy of a disk, which then votes twice in one term. */
final class ConflictingLeadersTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer first = cluster.getServer(2);
  private final RaftServer second = cluster.getServer(1);
  private final RaftServer voter = cluster.getServer(3);
  private final List<RaftServer> members = List.of(first, second, voter);

  /** Leaves server 2 stopped, with an entry at the term and index of one that server 1 commits. */
  private void createDifferentEntries() {
    cluster.stopMessageInvariants.run();
    cluster.network.addFilter(
        sent -> !(sent.message() instanceof RaftMessage.VoteRequest && sent.from() == voter.id));
    second.killProcess();
    SimDisk.Image image = voter.disk.copyImage();
    cluster.waitUntil("the first leader", () -> first.leadsSlot(0));
    long term = first.findStatus().term();
    voter.killProcess();
    first.proposeValue();
    cluster.runForMs(100);
    first.killProcess();

    voter.disk.restoreImage(image);
    voter.losePower();
    voter.startProcess();
    second.startProcess();
    voter.trustDisk();
    cluster.commitValue();
    assertThat(second.findStatus().term()).isEqualTo(term);
  }

  private void checkGroupIsStopped() {
    cluster.runForMs(10_000);
    for (RaftServer member : members) {
      assertThat(member.leadsSlot(0)).isFalse();
      assertThat(member.findStatus().possibleLoss()).contains("had two leaders");
      assertThat(member.trustDisk().groupIds()).isEmpty();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupStopsUntilALossIsAccepted(boolean startsLaterTerm) {
    createDifferentEntries();
    if (startsLaterTerm) {
      second.killProcess();
      second.startProcess();
      cluster.commitValue();
    }
    first.startProcess();
    checkGroupIsStopped();

    cluster.acceptLoss(RaftCluster.GROUP_ID, second);
    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @Test
  void groupStaysStoppedAfterRestarts() {
    createDifferentEntries();
    first.startProcess();
    checkGroupIsStopped();

    members.forEach(RaftServer::losePower);
    members.forEach(RaftServer::startProcess);
    checkGroupIsStopped();
  }
}
