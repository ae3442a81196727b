package io.probekv.sim.fault;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.bench.history.FeedAudit;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedBatch;
import io.probekv.client.feed.FeedCommit;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.ShardControl;
import io.probekv.client.internal.StandbyAdmin;
import io.probekv.client.internal.StandbyAdmin.PromotionMode;
import io.probekv.client.internal.StandbyStatus;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.sim.SeedRange;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.client.SimClusterClients;
import io.probekv.sim.client.SimStandby;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.load.SimLoad;
import io.probekv.sim.load.StandbyReads;
import io.probekv.sim.load.StripeChurn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * One seed of a primary under load and its standby, with faults on both and on their link, and then
 * a promotion. The primary's change feed is the reference for every read of the standby.
 */
public final class StandbySimulation {
  private static final long MAX_PROMOTION_MS = 10_000;
  private static final long MAX_INTERRUPTION_DELAY_MS = 600;
  private static final long TIMEOUT_MS = 180_000;
  private static final long SLOW_BYTES_PER_SECOND = 50_000;

  /** The state of the primary during the promotion. */
  private enum PrimaryState {
    HEALTHY,
    /** The faults of both clusters continue. */
    FAULTY,
    /** The link is slow, and one server of the standby cannot use it. */
    POOR_LINK,
    POWER_LOSS,
    CUT_OFF;

    boolean isLost() {
      return this == POWER_LOSS || this == CUT_OFF;
    }
  }

  private final Simulator simulator;
  private final Coverage coverage;
  private final SimCluster primary;
  private final SimCluster standby;
  private final SimStandby link;
  private final SimClusterClients clients;
  private final ProbeKvClient primaryClient;
  private final ProbeKvClient standbyClient;
  private final StandbyAdmin admin;
  private final SimLoad load;
  private final Key prefix;
  private final StandbyReads reads;
  private final List<FaultSchedule> schedules = new ArrayList<>();

  /** Whether a lossless promotion succeeded although its primary was lost meanwhile. */
  private boolean hasPromisedNoLoss;

  private StandbySimulation(Simulator simulator, Coverage coverage) {
    this.simulator = simulator;
    this.coverage = coverage;
    primary = startCluster();
    standby = startCluster();
    link = new SimStandby(primary, standby);
    clients = new SimClusterClients(primary);
    primaryClient = clients.createClient(primary.getMap());
    standbyClient = new SimClusterClients(standby).createClient(standby.getMap());
    admin = new StandbyAdmin(standbyClient, status -> {});
    load = new SimLoad(primary);
    prefix = load.getHistory().getKeySpace().getPrefix();
    reads = new StandbyReads(simulator, standbyClient, prefix);
  }

  /** Throws if a check fails or production code throws. */
  public static void runSeed(Simulator simulator, Coverage coverage) {
    new StandbySimulation(simulator, coverage).run();
  }

  private SimCluster startCluster() {
    SimCluster cluster = new SimCluster(simulator, FaultSimulation.drawSettings(simulator, null));
    long skewMs = simulator.drawElement(List.of(0, 200, 60_000));
    cluster.getServers().forEach(server -> server.setClockSkewMs(skewMs));
    cluster.waitUntilHealthy();
    return cluster;
  }

  private void run() {
    long startTimestamp =
        clients
            .awaitResult(primaryClient.getFeedAdmin().setRetentionAsync(Duration.ofDays(1), false))
            .startTimestamp();
    load.startClient(Integer.MAX_VALUE, 100);
    if (SeedRange.STRIPES.containsSeed(simulator.getSeed())) {
      new StripeChurn(primary);
    }
    simulator.runForMs(simulator.getRandom().nextLong(3000));
    clients.awaitResult(admin.start("primary:7400", 1));
    reads.startReader();
    reads.startReader();
    schedules.add(new FaultSchedule(primary, load, coverage));
    schedules.add(new FaultSchedule(standby, load, coverage));
    runFaults(simulator.getRandom().nextInt(6, 24));

    PrimaryState primaryState = simulator.drawElement(List.of(PrimaryState.values()));
    PromotionMode mode =
        primaryState.isLost() || simulator.drawBoolean(0.5)
            ? PromotionMode.ALLOW_LOSS
            : PromotionMode.LOSSLESS;
    StandbyStatus status = promoteStandby(primaryState, mode);
    reads.stop();
    endFaults();
    Map<Key, byte[]> values = clients.awaitResult(reads.scanKeys(TransactionOptions.READ_ONLY));
    awaitFence();
    List<FeedCommit> commits = readFeed(startTimestamp);

    long timestamp = Objects.requireNonNull(status.timestamp());
    assertThat(
            FeedAudit.findDifference(FeedAudit.replayCommits(commits, prefix, timestamp), values))
        .as("a differing key after the promotion at %d", timestamp)
        .isNull();
    long lostCount = commits.stream().filter(commit -> commit.timestamp() > timestamp).count();
    assertThat(lostCount == 0 || !(status.lossless() || hasPromisedNoLoss))
        .as("no loss was reported")
        .isTrue();
    boolean mayLoseCommits =
        primaryState.isLost()
            || (primaryState == PrimaryState.FAULTY && mode == PromotionMode.ALLOW_LOSS);
    assertThat(status.lossless() || mayLoseCommits).as("nothing is lost").isTrue();
    reads.checkReads(commits, coverage);
    EndChecks checks = new EndChecks(standby);
    standby.waitUntilResolved(
        "replicas differ", 30_000, () -> checks.findDivergence(values.keySet()));
    checkRoles();
    coverage.addCount(
        "promotions " + primaryState + ", " + mode + (status.lossless() ? ", lossless" : ""), 1);
    coverage.addCount("commits on the primary", commits.size());
    coverage.addCount("commits after the promotion's timestamp", lostCount);
  }

  private void runFaults(int count) {
    long maxGapMs = 500L << simulator.getRandom().nextInt(4);
    for (int i = 0; i < count; i++) {
      if (simulator.drawBoolean(0.1)) {
        link.interruptLink(
            simulator.getRandom().nextLong(250L << simulator.getRandom().nextInt(7)));
      }
      if (simulator.drawBoolean(0.1)) {
        link.interruptServerLink(
            simulator.drawElement(standby.getServers()).getId(),
            simulator.getRandom().nextLong(20_000));
      }
      if (simulator.drawBoolean(0.1)) {
        link.setBandwidth(simulator.drawElement(List.of(0L, SLOW_BYTES_PER_SECOND)));
      }
      simulator.drawElement(schedules).runRandomFault(maxGapMs);
    }
  }

  private void endFaults() {
    schedules.forEach(FaultSchedule::endFaults);
    link.setBandwidth(0);
    primary.getServers().forEach(SimServer::start);
    primary.waitUntilHealthy();
    standby.waitUntilHealthy();
  }

  private StandbyStatus promoteStandby(PrimaryState primaryState, PromotionMode mode) {
    if (primaryState != PrimaryState.FAULTY || fetchStatusOrNull(StandbyStatus::lagMs) == null) {
      endFaults();
      awaitStatus("the standby lags", status -> status.lagMs() != null && status.lagMs() < 1000);
    }
    if (primaryState.isLost()) {
      // A delayed reply would be a sign of life.
      link.awaitServerLinks();
    }
    CompletableFuture<StandbyStatus> interrupted = null;
    if (primaryState.isLost() && simulator.drawBoolean(0.5)) {
      interrupted = admin.promote(PromotionMode.LOSSLESS);
      simulator.runForMs(simulator.getRandom().nextLong(MAX_INTERRUPTION_DELAY_MS));
    }
    if (primaryState == PrimaryState.POWER_LOSS) {
      primary.getServers().forEach(SimServer::cutPower);
    } else if (primaryState == PrimaryState.CUT_OFF) {
      link.interruptLink(3 * MAX_PROMOTION_MS);
    } else if (primaryState == PrimaryState.POOR_LINK) {
      link.setBandwidth(SLOW_BYTES_PER_SECOND);
      link.interruptServerLink(simulator.drawElement(standby.getServers()).getId(), TIMEOUT_MS);
    }
    if (interrupted != null) {
      // It may have passed its checks, or may leave a fence that it has yet to lift.
      simulator.runUntil("the interrupted promotion", MAX_PROMOTION_MS, interrupted::isDone);
      coverage.addCount("promotions that lost their primary midway", 1);
      hasPromisedNoLoss = !interrupted.isCompletedExceptionally();
    }
    if (primaryState.isLost() && !hasPromisedNoLoss) {
      assertThat(runPromotion(PromotionMode.LOSSLESS, primaryState))
          .as("a promotion without the primary")
          .isCompletedExceptionally();
    }
    long startMs = simulator.getNowMs();
    while (true) {
      CompletableFuture<StandbyStatus> promotion = runPromotion(mode, primaryState);
      // A long fault cancels the promotion or outlasts the command, which the operator then
      // repeats.
      if (primaryState != PrimaryState.FAULTY
          || !promotion.isCompletedExceptionally()
          || simulator.getNowMs() - startMs > TIMEOUT_MS) {
        return clients.awaitResult(promotion);
      }
    }
  }

  /** Returns the result once it is complete. */
  private CompletableFuture<StandbyStatus> runPromotion(
      PromotionMode mode, PrimaryState primaryState) {
    long startMs = simulator.getNowMs();
    CompletableFuture<StandbyStatus> promotion = admin.promote(mode);
    if (primaryState == PrimaryState.FAULTY) {
      runFaults(4);
      endFaults();
    }
    simulator.runUntil("the promotion", TIMEOUT_MS, promotion::isDone);
    if (primaryState == PrimaryState.HEALTHY || primaryState.isLost()) {
      assertThat(simulator.getNowMs() - startMs)
          .as("%s with a primary in state %s", mode, primaryState)
          .isLessThan(MAX_PROMOTION_MS);
    }
    return promotion;
  }

  private <T> @Nullable T fetchStatusOrNull(Function<StandbyStatus, @Nullable T> getField) {
    return clients.awaitResult(
        admin.fetchStatus().thenApply(getField).exceptionally(error -> null));
  }

  private void awaitStatus(String category, Predicate<StandbyStatus> isReached) {
    long deadlineMs = simulator.getNowMs() + TIMEOUT_MS;
    while (true) {
      StandbyStatus status = clients.awaitResult(admin.fetchStatus());
      if (isReached.test(status)) {
        return;
      }

      if (simulator.getNowMs() > deadlineMs) {
        throw new AssertionError(category + ": " + status);
      }
      simulator.runForMs(200);
    }
  }

  /** Also checks that the fence survives a restart of all servers. */
  private void awaitFence() {
    awaitStatus("the former primary is not fenced", StandbyStatus::sourceFenced);
    primary.getServers().forEach(SimServer::cutPower);
    primary.getServers().forEach(SimServer::start);
    primary.waitUntilHealthy();
  }

  private List<FeedCommit> readFeed(long startTimestamp) {
    long endTimestamp =
        clients
            .awaitResult(
                ShardControl.of(primaryClient)
                    .sendToAll(new ShardRequest.GetState(), Duration.ofSeconds(30)))
            .stream()
            .mapToLong(ShardResult::timestamp)
            .max()
            .orElseThrow();
    FeedCursor cursor = new FeedCursor(primary.getMap().clusterId(), startTimestamp);
    List<FeedCommit> commits = new ArrayList<>();
    try (Subscription feed =
        primaryClient.subscribeAsync(FeedOptions.DEFAULT.withCursor(cursor.toString())).join()) {
      for (long timestamp = 0; timestamp < endTimestamp; ) {
        FeedBatch batch = clients.awaitResult(feed.pollAsync(Duration.ofHours(1)));
        commits.addAll(batch.listCommits());
        timestamp = batch.getResolvedTimestamp();
      }
    }
    return commits;
  }

  private void checkRoles() {
    List<Write> writes = List.of(new Write.Delete(Key.of("probe")));
    clients.awaitResult(standbyClient.writeAsync(writes));
    assertThatThrownBy(() -> clients.awaitResult(primaryClient.writeAsync(writes)))
        .hasMessageContaining("fenced");
  }
}
