package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.replication.LossEpochs;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.PlacementMessage;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.disk.SimDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** After accepted losses, a counter has each credit once that its base value or a stripe kept. */
final class StripeLossTest extends StripeLossFixture {
  @ParameterizedTest
  @ValueSource(strings = {"funding", "merge", "debit", "put", "text", "delete"})
  void lostMoveLosesNoCredit(String operationName) {
    commitFiveStripeCredits();
    observer.kill();
    moveCredits(operationName);

    loseBaseShardExceptObserver();

    assertThat(readBothKeys()).containsExactly("5", "5");
    assertCounterAcceptsWrites(5);
  }

  @Test
  void creditsBetweenLostMovesCountOnceBesideThoseOfKeptMoves() {
    commitFiveStripeCredits();
    moveCredits("merge");
    restripeSecondKey(0, 1);
    simulator.runForMs(500);
    commitCredits(2);
    moveCredits("funding");
    observer.kill();
    for (String operationName : List.of("funding", "put", "merge")) {
      commitCredits(3);
      assertThat(readStripe().creditSum()).isEqualTo(3);
      moveCredits(operationName);
    }
    restripeSecondKey(0, 1);
    assertThat(readStripe().isClosed()).isFalse();

    loseBaseShardExceptObserver();

    assertThat(readBothKeys()).containsExactly("16", "16");
    assertCounterAcceptsWrites(16);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void creditsOfALostMoveSurviveFundingAndMergesInSteps(int stripeCount) {
    commitFiveStripeCredits();
    restripeSecondKey(1, stripeCount);
    observer.kill();
    moveCredits("funding");
    loseBaseShardExceptObserver();

    commitCredits(2);
    restripeSecondKey(stripeCount, stripeCount);
    for (int count = stripeCount; count > 0; count--) {
      restripeSecondKey(count, count - 1);
      assertThat(readBothKeys()).containsExactly("7", "7");
    }
    assertThat(readStripe().isClosed()).isTrue();
  }

  @Test
  void recreatedCounterHasNoCreditsOfTheDeletedOne() {
    commitFiveStripeCredits();
    moveCredits("delete");

    commitFiveStripeCredits();

    assertThat(readBothKeys()).containsExactly("10", "5");
  }

  @Test
  void secondLossOfTheStripesShardKeepsItsDurableCredits() {
    commitFiveStripeCredits();
    moveCredits("funding");
    SimServer survivor = stopStripeFollower();
    commitCredits(3);
    moveCredits("funding");
    loseStripeShardExcept(survivor);
    commitCredits(2);
    assertThat(readBothKeys().get(1)).isEqualTo("10");

    loseStripeShardExcept(stopStripeFollower());

    assertThat(readBothKeys().get(1)).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondLossFromADiskThatMissedTheFirstStartsANewEpoch(boolean areMapsOld) {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    SimDisk.Image image = survivor.getDisk().copyImage();
    ClusterMap oldMap = survivor.getMap();
    loseStripeShardExcept(survivor);
    commitCredits(3);
    moveCredits("put");
    List<Integer> voterIds = oldMap.findShard(firstKey.getSlot()).replicas();
    Runnable allowMaps =
        network.addFilter(
            sent ->
                !(areMapsOld
                    && voterIds.contains(sent.to())
                    && sent.message() instanceof PlacementMessage
                    && !(sent.message() instanceof PlacementMessage.ClockReading)));
    if (areMapsOld) {
      for (int serverId : voterIds) {
        cluster.getServer(serverId).cutPower();
        cluster.getServer(serverId).getDisk().wipe();
        cluster.getServer(serverId).setStartMap(oldMap);
      }
    }
    survivor.cutPower();
    survivor.getDisk().restoreImage(image);

    loseStripeShardExcept(survivor);
    allowMaps.run();
    commitCredits(2);

    assertThat(readBothKeys().get(1)).isEqualTo("6");
    assertThat(LossEpochs.getEpoch(cluster.findLeaderStatus(1).term())).isEqualTo(2);
  }

  @ParameterizedTest
  @CsvSource({"funding, 5", "merge, 5", "debit, 4", "put, 4"})
  void moveThatTheStripesSurvivorMissedCountsCreditsOnce(String operationName, long balance) {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    moveCredits(operationName);

    loseStripeShardExcept(survivor);

    assertThat(readBothKeys()).containsExactly("5", Long.toString(balance));
    assertCounterAcceptsWrites(balance);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 7})
  void fundingDoesNotRepeatAMoveThatTheStripeHasLost(int creditCount) {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    moveCredits("funding");
    loseStripeShardExcept(survivor);
    commitCredits(creditCount);
    assertThat(readStripe().getUnmovedSum(1)).isEqualTo(creditCount);

    restripeSecondKey(1, 1);

    assertThat(readStripe().getUnmovedSum(1)).isZero();
    assertThat(readBothKeys().get(1)).isEqualTo(Long.toString(5 + creditCount));
    assertCounterAcceptsWrites(5 + creditCount);
  }

  @Test
  void creditsThatAStripeHasLostHideNoLaterLostMove() {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    commitCredits(3);
    moveCredits("funding");
    loseStripeShardExcept(survivor);
    commitCredits(2);
    observer.kill();
    restripeSecondKey(1, 1);
    assertThat(readStripe().epochSums().getSum(1, 1)).isEqualTo(2);

    loseBaseShardExceptObserver();

    assertThat(readBothKeys().get(1)).isEqualTo("10");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lostSecondFundingLosesNoCredit(boolean hasStripeLoss) {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    commitCredits(3);
    moveCredits("funding");
    if (hasStripeLoss) {
      loseStripeShardExcept(survivor);
    }
    commitCredits(2);
    survivor.start();
    observer.kill();
    restripeSecondKey(1, 1);
    assertThat(readStripe().getUnmovedSum(hasStripeLoss ? 1 : 0)).isZero();

    loseBaseShardExceptObserver();

    assertThat(readBothKeys().get(1)).isEqualTo("10");
  }

  @Test
  void stripeWithoutAnyCopyKeepsTheCreditsOfItsNextEpoch() {
    commitFiveStripeCredits();
    moveCredits("funding");
    destroyDisks(
        cluster.getServers().stream().filter(server -> server.findShard(1) != null).toList());
    acceptLoss(1);
    commitCredits(2);

    commitWrite(coordinator, new Write.Add(secondKey, LARGE_DELTA, 0));
    commitCredits(3);

    assertThat(readStripe().getUnmovedSum(1)).isEqualTo(3);
    assertThat(readBothKeys().get(1)).isEqualTo(Long.toString(LARGE_DELTA + 10));
  }

  private void assertCounterAcceptsWrites(long balance) {
    commitCredits(2);
    assertThat(
            awaitErrorCode(
                beginTransaction(coordinator).commit(new Write.Add(secondKey, -balance - 3, 0))))
        .isEqualTo(ErrorCode.CONDITION_FAILED);
    commitWrite(coordinator, new Write.Add(secondKey, -balance - 2, 0));
    commitCredits(1);
    assertThat(readBothKeys().get(1)).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, -5})
  void counterWithoutAnyBaseCopyIsAbsentBecauseItsCreditsMayBeSpent(int baseDelta) {
    commitFiveStripeCredits();
    commitWrite(coordinator, createAdd(secondKey, baseDelta));

    destroyDisks(List.of(getLeader(2), coordinator, observer));
    acceptLoss(2);

    assertThat(readStripe().creditSum()).isEqualTo(5);
    assertThat(readBothKeys()).containsExactly("5", null);
  }
}
