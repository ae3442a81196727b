package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus;
import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A second process takes the id of a server whose first process still runs. */
class DuplicateIdentityTest {
  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer first = cluster.getServer(1);
  private final RaftServer second = cluster.getServer(2);
  private final RaftServer original = cluster.getServer(3);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedProcessCannotElectTheLaggingReplica(boolean isCopy) {
    RaftServer duplicate = replaceServer(original, isCopy);
    second.killProcess();
    cluster.commitValues(0, 60, 0);
    first.killProcess();
    cluster.retireServer(duplicate, original);
    second.startProcess();
    cluster.runForMs(5000);
    assertThat(cluster.findLeader(0)).isNull();
    assertThat(original.replacementCount).isEqualTo(1);

    original.startProcess();
    first.startProcess();
    cluster.awaitConvergence();
    assertThat(List.of(first, second, original))
        .allMatch(server -> server.getOwner(0).getLength(0) == 61);
  }

  @Test
  void replacedLeaderCommitsNothingAndServesNoRead() {
    cluster.network.addFilter(
        sent ->
            !(sent.message() instanceof RaftMessage.Fenced fenced
                && fenced.current().number() > 0));
    first.getProcess().pause();
    RaftServer duplicate = first.startDuplicate(first.disk.copyImage());
    cluster.waitUntil("the duplicate's recovery", () -> duplicate.hasRole(Role.FOLLOWER));
    first.takeOverLinks();
    first.getProcess().resume();
    long value = first.proposeValue();
    CompletableFuture<Integer> read = first.readLength(0);
    cluster.runForMs(3000);
    assertThat(cluster.model.isCommitted(value)).isFalse();
    assertThat(read).isNotDone();
  }

  @Test
  void memberWithAnEmptyDiskLearnsOfTheReplacement() {
    replaceServer(original, false);
    second.restartWithEmptyDisk();
    cluster.waitUntil("the recovery", () -> second.hasRole(Role.FOLLOWER));
    checkOriginalIsFencedBy(second);
  }

  @Test
  void newMemberLearnsOfTheReplacement() {
    replaceServer(original, false);
    cluster.addVoter(4);
    checkOriginalIsFencedBy(cluster.getServer(4));
  }

  @Test
  void memberThatMissedItsRemovalAndTheReplacementLearnsOfItWhenAddedAgain() {
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.awaitConvergence();
    cluster.network.isolateServer(4);
    cluster.removeMember(4);
    original.getProcess().pause();
    replaceServer(original, false).killProcess();
    cluster.changeMembership(host -> host.addLearner(1, 4));
    cluster.network.healPartitions();
    cluster.changeMembership(host -> host.promoteLearner(1, 4, 0));
    original.getProcess().resume();
    checkOriginalIsFencedBy(cluster.getServer(4));
  }

  @Test
  void childOfASplitInheritsTheReplacement() {
    RaftServer duplicate = replaceServer(original, false);
    duplicate.getProcess().pause();
    cluster.network.blockLink(3, 1);
    cluster.network.blockLink(3, 2);
    original.takeOverLinks();
    first.proposeSplit(4, 2);
    cluster.waitUntil(
        "the child",
        () ->
            original.findStatus(2) != null
                && cluster.findLeader(4) != null
                && second.findStatus(2) != null);
    List<Envelope> refusals =
        cluster.network.recordMessages(
            sent -> sent.message() instanceof RaftMessage.Fenced fenced && fenced.groupId() == 2);
    cluster.network.addFilter(
        sent -> sent.from() != 3 || ((RaftMessage) sent.message()).groupId() == 2);
    cluster.network.healPartitions();
    cluster.waitUntil("the end of the replaced process", () -> original.replacementCount == 1);
    assertThat(refusals).isNotEmpty();
  }

  @Test
  void replayedMessagesOfEarlierIncarnationsStopNoProcess() {
    List<Envelope> recorded = cluster.network.recordMessages(sent -> true);
    for (int restartIndex = 0; restartIndex < 3; restartIndex++) {
      original.restartWithEmptyDisk();
      cluster.awaitConvergence();
    }
    List.copyOf(recorded).forEach(cluster.network::deliverMessage);
    cluster.commitValue();
    cluster.awaitConvergence();
    assertThat(original.replacementCount).isZero();
  }

  @Test
  void replacedProcessWithEveryCommitIsNotCaughtUpUntilItHasRecovered() {
    retireSuccessorOfOriginal();
    assertThat(cluster.hasConverged()).isTrue();
    assertThat(original.replacementCount).isZero();
    assertThat(cluster.hasEveryProcessCaughtUp()).isFalse();

    cluster.waitUntil("the end of the replaced process", () -> original.replacementCount == 1);
    original.startProcess();
    cluster.waitUntil("the recovery", () -> original.hasRole(Role.FOLLOWER));
    cluster.awaitConvergence();
    assertThat(cluster.hasEveryProcessCaughtUp()).isTrue();
  }

  @Test
  void retiredSuccessorAndAnOldDiskAreTwoLostDisks() {
    retireSuccessorOfOriginal();
    SimDisk.Image image = second.disk.copyImage();
    cluster.commitValue();
    cluster.waitUntil("the end of the replaced process", () -> original.replacementCount == 1);
    second.restartWithImage(image);
    original.startProcess();
    cluster.runForMs(5000);
    assertThat(cluster.findLeader(0)).isNull();
    assertThat(List.of(second, original))
        .map(RaftServer::findStatus)
        .map(ReplicaStatus::possibleLoss)
        .allSatisfy(loss -> assertThat(loss).startsWith("servers [2, 3] have lost their disks"));
  }

  /** Leaves {@code original} with every commit, before it has learned that it is replaced. */
  private void retireSuccessorOfOriginal() {
    RaftServer duplicate = replaceServer(original, true);
    cluster.awaitConvergence();
    cluster.retireServer(duplicate, original);
  }

  /** Starts a duplicate that gets all messages, so {@code server} does not learn of it. */
  private RaftServer replaceServer(RaftServer server, boolean isCopy) {
    RaftServer duplicate = server.startDuplicate(isCopy ? server.disk.copyImage() : null);
    cluster.waitUntil("the duplicate's recovery", () -> duplicate.hasRole(Role.FOLLOWER));
    return duplicate;
  }

  private void checkOriginalIsFencedBy(RaftServer member) {
    cluster.servers.stream()
        .filter(server -> server != member && server != original)
        .forEach(RaftServer::killProcess);
    original.takeOverLinks();
    cluster.runForMs(5000);
    assertThat(cluster.findLeader(0)).isNull();
    assertThat(original.replacementCount).isEqualTo(1);
  }
}
