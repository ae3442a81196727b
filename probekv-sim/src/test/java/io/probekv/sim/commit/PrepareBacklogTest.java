package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.CpuModel;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How many prepares a stall leaves, and how much work each of them causes. */
class PrepareBacklogTest extends TwoShardFixture {
  private static final int COMMITS_PER_MS = 2;

  private final List<CompletableFuture<Reply>> commits = new ArrayList<>();

  @BeforeEach
  void createCounters() {
    assertThat(
            cluster.awaitReply(
                beginTransaction(coordinator)
                    .commit(createAdd(firstKey, 0), createAdd(secondKey, 0))))
        .isEqualTo(OK);
  }

  @Test
  void ticksDoNotVisitThePreparesThatWait() {
    holdMessages(message -> message instanceof CoordinatorMessage.Voted vote && vote.waitId() == 2);
    runCommits(2000);
    simulator.runForMs(1000);
    AtomicLong leaderVisits = countVisits(getLeader(1));
    AtomicLong followerVisits = countVisits(listFollowers(1).get(0));

    simulator.runForMs(2000);

    assertThat(getStats(1).preparedCount()).isGreaterThanOrEqualTo(commits.size());
    // Those were 80 ticks, and 8 rounds of owner checks.
    assertThat(leaderVisits.get()).isBetween((long) commits.size(), 12L * commits.size());
    assertThat(followerVisits.get()).isLessThanOrEqualTo(4L * commits.size());
  }

  @Test
  void leaderWhoseLogStallsGetsNoFurtherPrepares() {
    stallFollowers(8000);

    runCommits(5000);

    assertThat(getStats(1).lockOwnerCount()).isLessThan(600 * COMMITS_PER_MS);
    assertThat(getStats(2).preparedCount()).isLessThan(600 * COMMITS_PER_MS);
    assertThat(awaitErrorCode(startCommit())).isEqualTo(ErrorCode.OVERLOADED);
    simulator.runForMs(4000);
    commits.add(startCommit());
    assertThat(cluster.awaitReply(commits.get(commits.size() - 1))).isEqualTo(OK);
    assertThatCountersMatchCommits();
  }

  @Test
  void shortStallOfTheLogOnlyDelaysCommits() {
    stallFollowers(1800);

    runCommits(2500);

    simulator.runForMs(1000);
    assertThat(commits).allMatch(commit -> OK.equals(commit.getNow(null)));
    assertThatCountersMatchCommits();
  }

  @Test
  void participantWhoseVotesArePendingIsAskedAboutOnceForEach() {
    stallFollowers(20_000);
    runCommits(400);
    AtomicLong queryCount = countMessages(ShardMessage.QueryVote.class::isInstance);
    AtomicLong voteCount =
        countMessages(
            message ->
                message instanceof ShardMessage.VoteReport report
                    && report.shardId() == 2
                    && report.vote() != null);
    simulator.runForMs(50);
    coordinator.kill();

    simulator.runForMs(19_000);
    assertThat(queryCount.get()).isBetween((long) commits.size(), 3L * commits.size());

    waitUntilResolved();
    assertThat(voteCount.get()).isLessThan(5L * commits.size() / 4);
    assertThat(readBothKeys()).containsOnly(Integer.toString(commits.size()));
  }

  @Test
  void participantThatRepeatedlyPausesIsAskedAboutOnceForEach() {
    holdMessages(ShardMessage.Decide.class::isInstance);
    List<Envelope> queries = new ArrayList<>();
    network.withholdMessages(
        queries, envelope -> envelope.message() instanceof ShardMessage.QueryVote);
    runCommits(2500);
    int queryCount = 0;

    for (int pause = 0; pause < 40 && countPrepares() > 0; pause++) {
      simulator.runForMs(500);
      queryCount += queries.size();
      queries.forEach(network::deliverMessage);
      queries.clear();
    }

    assertThat(countPrepares()).isZero();
    // Each of the two shards needs one vote for each commit.
    assertThat(queryCount).isBetween(commits.size(), 3 * commits.size());
    assertThatCountersMatchCommits();
  }

  private void runCommits(int durationMs) {
    for (int i = 0; i < durationMs * COMMITS_PER_MS; i++) {
      commits.add(startCommit());
      simulator.runForMs(i % COMMITS_PER_MS == 0 ? 1 : 0);
    }
  }

  /** Lets the next sync of the followers of shard 1 take {@code durationMs}. */
  private void stallFollowers(int durationMs) {
    for (SimServer follower : listFollowers(1)) {
      follower.getDisk().setExtraLatencyMicros(1000L * durationMs);
      simulator.scheduleMs(durationMs / 2, () -> follower.getDisk().setExtraLatencyMicros(0));
    }
  }

  private static AtomicLong countVisits(SimServer server) {
    AtomicLong visitCount = new AtomicLong();
    server
        .getProcess()
        .getLoop(0)
        .setCpuModel(
            new CpuModel() {
              @Override
              public void recordVisits(int itemCount) {
                visitCount.addAndGet(itemCount);
              }
            });
    return visitCount;
  }

  private AtomicLong countMessages(Predicate<Object> isCounted) {
    AtomicLong messageCount = new AtomicLong();
    network.addFilter(
        envelope -> {
          messageCount.addAndGet(isCounted.test(envelope.message()) ? 1 : 0);
          return true;
        });
    return messageCount;
  }

  private int countPrepares() {
    return getStats(1).preparedCount() + getStats(2).preparedCount();
  }

  private void waitUntilResolved() {
    simulator.runForMs(2000);
    simulator.runUntil("every outcome", 2000, () -> countPrepares() == 0);
  }

  private void assertThatCountersMatchCommits() {
    waitUntilResolved();
    long commitCount = commits.stream().filter(commit -> OK.equals(commit.getNow(null))).count();
    assertThat(readBothKeys()).containsOnly(Long.toString(commitCount));
  }
}
