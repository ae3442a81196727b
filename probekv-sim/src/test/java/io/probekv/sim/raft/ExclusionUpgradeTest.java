package io.probekv.sim.raft;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.ReplicaStatus.Role;
import io.probekv.protocol.peer.Exclusion;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.ExclusionReply;
import io.probekv.protocol.peer.RaftMessage.ExclusionUpdate;
import io.probekv.protocol.peer.RaftMessage.RecoveryReply;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Filters stand in for the peers of release 1.2.0, which list and offer exclusion records. */
final class ExclusionUpgradeTest {
  private static final int GROUP_ID = RaftCluster.GROUP_ID;

  private final RaftCluster cluster = RaftCluster.startScenario();
  private final RaftServer leader = cluster.getServer(1);
  private final RaftServer author = cluster.getServer(2);
  private final RaftServer holder = cluster.getServer(3);

  private static Exclusion createRecord(int authorId, int holderId) {
    return new Exclusion(authorId, authorId, holderId, 1, 1, List.of());
  }

  /** Reboots {@code server}, which then adopts a record at {@code holderId} from its replies. */
  private Runnable rebootWithRecord(RaftServer server, int holderId) {
    Runnable removeFilter =
        cluster.network.addFilter(
            sent -> {
              if (sent.to() != server.id
                  || sent.from() != holderId
                  || !(sent.message() instanceof RecoveryReply reply)) {
                return true;
              }
              RecoveryReply listing =
                  new RecoveryReply(
                      GROUP_ID,
                      reply.sender(),
                      reply.nonce(),
                      reply.term(),
                      reply.lastPosition(),
                      reply.hasState(),
                      reply.diskState(),
                      reply.incarnations(),
                      reply.forkPoint(),
                      reply.committedMembership(),
                      reply.membership(),
                      reply.isConfirmedLearner(),
                      reply.learnerVoteTerm(),
                      List.of(createRecord(server.id, holderId)));
              deliverMessage(holderId, server, listing);
              return false;
            });
    server.losePower();
    server.startProcess();
    return removeFilter;
  }

  private void deliverMessage(int from, RaftServer server, RaftMessage message) {
    server
        .getProcess()
        .getLoop(GROUP_ID % server.getProcess().getLoops().size())
        .schedule(1, () -> server.getHost().handleMessage(from, message));
  }

  private Runnable blockRevocations() {
    return cluster.network.addFilter(sent -> !(sent.message() instanceof ExclusionUpdate));
  }

  private void checkAuthorWaits() {
    cluster.runForMs(5000);
    assertThat(author.trustDisk().groupIds()).isEmpty();
    cluster.runForMs(5000);
    assertThat(author.hasRole(Role.RECOVERING)).isTrue();
    assertThat(author.findStatus().waitReason()).contains("exclusion record", "[3]");
  }

  @Test
  void authorJoinsNoQuorumUntilTheHolderConfirmsEvenAfterARestart() {
    Runnable allowRevocations = blockRevocations();
    Runnable stopListing = rebootWithRecord(author, holder.id);
    checkAuthorWaits();

    stopListing.run();
    author.killProcess();
    author.startProcess();
    checkAuthorWaits();

    allowRevocations.run();
    cluster.awaitConvergence();
    assertThat(author.hasRole(Role.RECOVERING)).isFalse();
  }

  @Test
  void authorsThatHoldEachOthersRecordsBothResume() {
    Runnable allowRevocations = blockRevocations();
    List<Runnable> listings =
        List.of(rebootWithRecord(author, holder.id), rebootWithRecord(holder, author.id));
    checkAuthorWaits();

    listings.forEach(Runnable::run);
    allowRevocations.run();
    cluster.commitValue();
    cluster.awaitConvergence();
  }

  @Test
  void trustedAuthorsThatHoldEachOthersRecordsResumeWithoutTheThirdVoter() {
    Runnable allowRevocations = blockRevocations();
    List<Runnable> listings =
        List.of(rebootWithRecord(author, holder.id), rebootWithRecord(holder, author.id));
    checkAuthorWaits();
    listings.forEach(Runnable::run);
    leader.killProcess();
    for (RaftServer server : List.of(author, holder)) {
      server.losePower();
      server.startProcess();
    }
    allowRevocations.run();
    cluster.runForMs(5000);

    for (RaftServer server : List.of(author, holder)) {
      assertThat(server.findStatus().waitReason()).contains("servers [1] have not answered");
      assertThat(server.trustDisk().groupIds()).containsExactly(GROUP_ID);
      cluster.runForMs(2000);
      assertThat(server.findStatus().waitReason()).doesNotContain("empty");
    }
    cluster.commitValue();
  }

  @Test
  void recordEndsWithTheRemovalOfItsHolder() {
    cluster.addVoter(4);
    blockRevocations();
    rebootWithRecord(author, holder.id);
    checkAuthorWaits();

    cluster.removeMember(holder.id);
    cluster.waitUntil("the recovery", () -> !author.hasRole(Role.RECOVERING));
  }

  @Test
  void holderRefusesAnOfferAndConfirmsARevocation() {
    List<ExclusionReply> replies = new ArrayList<>();
    cluster.network.addFilter(
        sent -> !(sent.message() instanceof ExclusionReply reply && replies.add(reply)));
    var offer =
        new ExclusionUpdate.Offer(
            createRecord(author.id, holder.id), 1, LogPosition.EMPTY, List.of());
    var sender = author.getInitialIncarnation();
    deliverMessage(
        author.id, holder, new ExclusionUpdate(GROUP_ID, sender, 7, 5, offer, 1, leader.id, true));
    cluster.runForMs(100);
    deliverMessage(
        author.id, holder, new ExclusionUpdate(GROUP_ID, sender, 8, 0, null, 1, leader.id, true));
    cluster.runForMs(100);

    var incarnation = holder.getInitialIncarnation();
    assertThat(replies)
        .containsExactly(
            new ExclusionReply(GROUP_ID, incarnation, 7, 0, 0, false),
            new ExclusionReply(GROUP_ID, incarnation, 8, 0, 0, true));
  }
}
