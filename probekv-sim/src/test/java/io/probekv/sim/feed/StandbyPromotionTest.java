package io.probekv.sim.feed;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.feed.FeedOptions;
import io.probekv.client.feed.Subscription;
import io.probekv.client.internal.ShardControl;
import io.probekv.client.internal.StandbyAdmin;
import io.probekv.client.internal.StandbyAdmin.PromotionMode;
import io.probekv.client.internal.StandbyStatus;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.StandbyControl;
import io.probekv.protocol.control.WriteMode;
import io.probekv.sim.cluster.LossOperator;
import io.probekv.sim.cluster.SimServer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Promotions with a poor link, an unreachable primary, or a fence that does not hold. */
final class StandbyPromotionTest extends StandbyFixture {
  private static final Write INCREMENT = new Write.Add(COUNTER, 1, Write.NO_FLOOR);

  @BeforeEach
  void followPrimary() {
    startStandby();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSSLESS", "ALLOW_LOSS"})
  void slowLinkLosesNothing(PromotionMode mode) {
    link.setBandwidth(60_000);
    for (int i = 0; i < 8; i++) {
      Write large = new Write.Put(Key.of("large" + i), new byte[900_000], 0);
      clients.awaitResult(primaryClient.writeAsync(List.of(large, INCREMENT)));
    }
    CompletableFuture<StandbyStatus> promotion = admin.promote(mode);
    simulator.runForMs(15_000);
    assertThat(promotion).isNotDone();
    simulator.runUntil("the promotion", 600_000, promotion::isDone);

    assertTakeover(promotion.join(), "8");
  }

  @ParameterizedTest
  @CsvSource({"1, LOSSLESS", "1, ALLOW_LOSS", "2, LOSSLESS", "2, ALLOW_LOSS"})
  void leaderWithoutARouteStopsNeitherTheRoundsNorThePromotion(int shardId, PromotionMode mode) {
    link.interruptServerLink(standby.getLeaderId(shardId), 600_000);
    commitWrite(primaryClient, INCREMENT);
    simulator.runForMs(8000);
    assertThat(readText(standbyClient, COUNTER)).isEqualTo("1");
    commitWrite(primaryClient, INCREMENT);

    assertTakeover(clients.awaitResult(admin.promote(mode)), "2");
  }

  @Test
  void pullerWhoseRouteReturnsAfterASpareHasPassedItsCursorIsNotBroken() {
    link.interruptServerLink(standby.getLeaderId(1), 200_000);
    Write large = new Write.Put(Key.of("large"), new byte[100_000], 0);
    for (int i = 0; i < 192; i++) {
      clients.awaitResult(primaryClient.writeAsync(List.of(large, INCREMENT)));
      simulator.runForMs(1000);
    }

    for (int i = 0; i < 600; i++) {
      assertThat(fetchStatus().state()).isEqualTo(StandbyStatus.State.FOLLOWING);
      simulator.runForMs(25);
    }

    assertTakeover(clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)), "192");
  }

  @Test
  void routeOfTheDriverThatFailsAtThePromotionLosesNothing() {
    link.interruptServerLink(standby.getLeaderId(1), 600_000);
    commitWrite(primaryClient, INCREMENT);

    assertTakeover(clients.awaitResult(admin.promote(PromotionMode.ALLOW_LOSS)), "1");
  }

  @Test
  void unreachablePrimaryCancelsThePromotionAndItsDelayedFence() {
    link.interruptLink(15_000);
    commitWrite(primaryClient, INCREMENT);

    assertCancelled(admin.promote(PromotionMode.LOSSLESS), "the primary is unreachable");

    simulator.runForMs(20_000);
    assertFollowsAndCanBePromoted();
  }

  @Test
  void linkThatFailsAfterTheFenceCancelsThePromotionAndLiftsTheFence() {
    commitWrite(primaryClient, INCREMENT);
    CompletableFuture<StandbyStatus> promotion = startFencedPromotion(PromotionMode.LOSSLESS);
    link.interruptLink(15_000);

    assertCancelled(promotion, "lifts the fence once it reaches it");

    simulator.runForMs(20_000);
    assertFollowsAndCanBePromoted();
  }

  @ParameterizedTest
  @EnumSource(names = {"LOSSLESS", "ALLOW_LOSS"})
  void unfenceCancelsThePromotion(PromotionMode mode) {
    CompletableFuture<StandbyStatus> promotion = startFencedPromotion(mode);
    link.interruptLink(2000);
    clients.awaitResult(new StandbyAdmin(primaryClient, status -> {}).unfence());
    commitWrite(primaryClient, INCREMENT);

    assertCancelled(promotion, "the primary was unfenced");

    assertFollowsAndCanBePromoted();
  }

  @Test
  void repeatedPromotionSucceedsOnlyWhileThePrimaryIsFenced() {
    clients.awaitResult(admin.promote(PromotionMode.LOSSLESS));
    simulator.runForMs(3000);
    link.interruptLink(15_000);
    assertThatThrownBy(() -> clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)))
        .hasMessageContaining("the primary is unreachable");
    simulator.runForMs(15_000);
    assertThat(clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)).lossless()).isTrue();
    clients.awaitResult(new StandbyAdmin(primaryClient, status -> {}).unfence());

    assertThatThrownBy(() -> clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)))
        .hasMessageContaining("the primary was unfenced");

    simulator.runForMs(3000);
    assertThat(fetchStatus().lossless()).isFalse();
    commitWrite(primaryClient, INCREMENT);
    commitWrite(standbyClient, INCREMENT);
  }

  @Test
  void fenceOfAnotherStandbyCancelsThePromotionAndStays() {
    setPrimaryMode(WriteMode.Kind.FENCED);

    assertCancelled(admin.promote(PromotionMode.LOSSLESS), "another standby");

    assertThatThrownBy(() -> commitWrite(primaryClient, INCREMENT)).hasMessageContaining("fenced");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void fenceOfAPromotionWithALossOutlastsTheLiftingOfAnEarlierFence(boolean isOfAnotherStandby) {
    long earlierOwnerId = RESTORE_OWNER_ID;
    if (isOfAnotherStandby) {
      setPrimaryMode(WriteMode.Kind.FENCED);
      primary.getServers().forEach(SimServer::kill);
    } else {
      CompletableFuture<StandbyStatus> promotion = startFencedPromotion(PromotionMode.LOSSLESS);
      earlierOwnerId = getControl().getFenceOwnerId();
      primary.getServers().forEach(SimServer::kill);
      assertCancelled(promotion, "the primary is unreachable");
    }
    clients.awaitResult(admin.promote(PromotionMode.ALLOW_LOSS));
    primary.getServers().forEach(SimServer::start);
    simulator.runForMs(15_000);
    assertThat(fetchStatus().sourceFenced()).isTrue();

    ShardRequest lifting =
        new ShardRequest.SetWriteMode(WriteMode.of(WriteMode.Kind.READ_WRITE, earlierOwnerId), 0);
    clients.awaitResult(ShardControl.of(primaryClient).sendToAll(lifting, Duration.ofSeconds(10)));

    assertThatThrownBy(() -> commitWrite(primaryClient, INCREMENT)).hasMessageContaining("fenced");
  }

  /** With some of the delays, the last check is in flight when the standby is paused. */
  @ParameterizedTest
  @ValueSource(ints = {30, 45, 60})
  void unfenceDuringADelayedCheckCancelsThePromotion(int delayMs) {
    CompletableFuture<StandbyStatus> promotion = startFencedPromotion(PromotionMode.LOSSLESS);
    simulator.runUntil("the last commit", 5000, () -> getControl().hasAllCommits());
    simulator.runForMs(delayMs);
    standby.getServers().forEach(server -> server.getProcess().pause());
    simulator.runForMs(3000);
    clients.awaitResult(new StandbyAdmin(primaryClient, status -> {}).unfence());
    commitWrite(primaryClient, INCREMENT);
    standby.getServers().forEach(server -> server.getProcess().resume());

    assertCancelled(promotion, "the primary was unfenced");

    assertFollowsAndCanBePromoted();
  }

  @Test
  void promotionIsLosslessOnlyIfTheFenceHoldsAfterItsCommit() {
    CompletableFuture<StandbyStatus> promotion = startFencedPromotion(PromotionMode.LOSSLESS);
    simulator.runUntil("the promotion's commit", 5000, () -> getControl().isPromoted());
    link.interruptLink(2000);
    clients.awaitResult(new StandbyAdmin(primaryClient, status -> {}).unfence());

    assertThatThrownBy(() -> clients.awaitResult(promotion))
        .hasMessageContaining("accepts writes, but the primary was unfenced");
    assertThat(fetchStatus())
        .returns(false, StandbyStatus::lossless)
        .returns(false, StandbyStatus::sourceFenced);
  }

  @Test
  void commandThatLosesTheStandbySaysThatThePromotionMayComplete() {
    CompletableFuture<StandbyStatus> promotion = startFencedPromotion(PromotionMode.LOSSLESS);
    standby.getServers().forEach(SimServer::kill);

    assertThatThrownBy(() -> clients.awaitResult(promotion))
        .hasMessageContaining("may still fence the primary and complete the promotion");
  }

  @Test
  void standbyShardWithoutAQuorumCancelsThePromotionAndLiftsTheFence() {
    CompletableFuture<StandbyStatus> promotion = startFencedPromotion(PromotionMode.LOSSLESS);
    standby.getServers().stream()
        .filter(server -> server.findStatus(2) != null)
        .forEach(SimServer::kill);
    simulator.runUntil("the promotion", 120_000, promotion::isDone);

    assertCancelled(promotion, "requests have failed");

    simulator.runForMs(2000);
    commitWrite(primaryClient, INCREMENT);
  }

  @Test
  void primaryWithoutAQuorumNeedsThePermissionForALoss() {
    primary.getServer(1).kill();
    primary.getServer(2).kill();

    assertCancelled(admin.promote(PromotionMode.LOSSLESS), "requests have failed");

    assertThat(clients.awaitResult(admin.promote(PromotionMode.ALLOW_LOSS)).lossless()).isFalse();
    assertThatThrownBy(() -> clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)))
        .hasMessageContaining("may lack commits");
    primary.getServers().forEach(SimServer::start);
    simulator.runForMs(15_000);
    assertThatThrownBy(() -> commitWrite(primaryClient, INCREMENT)).hasMessageContaining("fenced");
  }

  @Test
  void fencedPrimaryKeepsTheLostCommitsBeyondItsRetention() {
    clients.awaitResult(
        primaryClient.getFeedAdmin().setRetentionAsync(Duration.ofSeconds(1), false));
    link.interruptLink(20_000);
    simulator.runForMs(500);
    commitWrite(primaryClient, INCREMENT);
    StandbyStatus status = clients.awaitResult(admin.promote(PromotionMode.ALLOW_LOSS));
    simulator.runForMs(300_000);

    FeedOptions options = FeedOptions.DEFAULT.withCursor(Objects.requireNonNull(status.cursor()));
    Subscription feed = clients.awaitResult(primaryClient.subscribeAsync(options));

    assertThat(clients.awaitResult(feed.pollAsync(Duration.ofSeconds(5))).listCommits()).hasSize(1);
  }

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "2, true"})
  void everyShardAcceptsWritesAfterAnAcceptedLoss(int shardId, boolean isPromotedFirst) {
    List<SimServer> replicas =
        standby.getServers().stream().filter(server -> server.findStatus(shardId) != null).toList();
    replicas.get(0).kill();
    simulator.runForMs(10_000);
    if (isPromotedFirst) {
      clients.awaitResult(admin.promote(PromotionMode.LOSSLESS));
      simulator.runForMs(3000);
    }
    standby.allowDiscardedStates();
    for (SimServer server : replicas.subList(1, 3)) {
      server.cutPower();
      server.getDisk().wipe();
    }
    replicas.forEach(SimServer::start);
    simulator.runForMs(6000);
    assertThat(new LossOperator(standby).acceptLosses(groupId -> true)).isNotEmpty();
    simulator.runForMs(10_000);

    clients.awaitResult(admin.promote(PromotionMode.NO_FENCE));

    commitWrite(standbyClient, new Write.Delete(standby.findKey(1, "key")));
    commitWrite(standbyClient, new Write.Delete(standby.findKey(2, "key")));
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void everyShardAcceptsWritesAfterOneWasEmptied(int shardId) {
    standby.allowDiscardedStates();
    List<SimServer> replicas =
        standby.getServers().stream().filter(server -> server.findStatus(shardId) != null).toList();
    for (SimServer server : replicas) {
      server.cutPower();
      server.getDisk().wipe();
    }
    replicas.forEach(SimServer::start);
    for (int i = 0; i < 2; i++) {
      simulator.runForMs(10_000);
      new LossOperator(standby).acceptLosses(groupId -> true);
    }
    simulator.runForMs(10_000);
    if (shardId != 1) {
      assertThat(fetchStatus().state()).isEqualTo(StandbyStatus.State.BROKEN);
    }

    clients.awaitResult(admin.promote(PromotionMode.NO_FENCE));

    commitWrite(standbyClient, new Write.Delete(standby.findKey(1, "key")));
    commitWrite(standbyClient, new Write.Delete(standby.findKey(2, "key")));
  }

  private CompletableFuture<StandbyStatus> startFencedPromotion(PromotionMode mode) {
    CompletableFuture<StandbyStatus> promotion = admin.promote(mode);
    simulator.runUntil("the fence", 5000, () -> getControl().progress().fenceTimestamp() != 0);
    return promotion;
  }

  private StandbyControl getControl() {
    return Objects.requireNonNull(standby.getLeader(1).getShard(1).findStandby());
  }

  private void assertCancelled(CompletableFuture<StandbyStatus> promotion, String expectedCause) {
    assertThatThrownBy(() -> clients.awaitResult(promotion)).hasMessageContaining(expectedCause);
    assertThat(fetchStatus())
        .returns(StandbyStatus.State.FOLLOWING, StandbyStatus::state)
        .returns(false, StandbyStatus::lossless);
    Write write = new Write.Delete(standby.findKey(1, "key"));
    assertThatThrownBy(() -> commitWrite(standbyClient, write)).hasMessageContaining("a standby");
  }

  /** The counter must be 1. */
  private void assertFollowsAndCanBePromoted() {
    commitWrite(primaryClient, INCREMENT);
    assertTakeover(clients.awaitResult(admin.promote(PromotionMode.LOSSLESS)), "2");
  }

  private void assertTakeover(StandbyStatus status, String expectedCount) {
    assertThat(status.lossless()).isTrue();
    assertThat(readText(standbyClient, COUNTER)).isEqualTo(expectedCount);
    commitWrite(standbyClient, INCREMENT);
    assertThatThrownBy(() -> commitWrite(primaryClient, INCREMENT)).hasMessageContaining("fenced");
  }
}
