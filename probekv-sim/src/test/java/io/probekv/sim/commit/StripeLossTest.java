package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * An accepted loss of a move of a counter's credits, on either side, neither drops nor doubles any.
 */
final class StripeLossTest extends StripeLossFixture {
  @ParameterizedTest
  @ValueSource(strings = {"funding", "merge", "debit", "put", "text", "delete"})
  void lostMoveLosesNoCredit(String operationName) {
    commitFiveStripeCredits();
    observer.kill();
    moveCredits(operationName);

    loseHomeShardExceptObserver();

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

    loseHomeShardExceptObserver();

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
    loseHomeShardExceptObserver();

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

  @ParameterizedTest
  @CsvSource({"none, 5", "funding, 5", "merge, 5", "debit, 4", "put, 4"})
  void moveThatTheStripesShardLostCountsOnce(String operationName, long balance) {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    if (!operationName.equals("none")) {
      moveCredits(operationName);
    }

    loseStripeShardExcept(survivor);

    assertBalance(balance);
    assertCounterAcceptsWrites(balance);
  }

  @Test
  void newCreditsCountAfterTheStripesShardLostCreditsThatWereMoved() {
    commitFiveStripeCredits();
    SimServer survivor = stopStripeFollower();
    commitCredits(3);
    moveCredits("funding");
    loseStripeShardExcept(survivor);
    assertBalance(8);

    commitCredits(2);
    assertThat(readStripe().creditSum()).isEqualTo(2);
    assertBalance(10);
    moveCredits("funding");
    assertBalance(10);
    moveCredits("merge");
    assertBalance(10);
  }

  /** Locking reads, snapshot reads and scans each get the stripes in their own way. */
  private void assertBalance(long balance) {
    String expected = Long.toString(balance);
    assertThat(readBothKeys().get(1)).isEqualTo(expected);
    SimConnection connection = observer.openConnection(0);
    assertThat(awaitValues(connection.sendRequest(new TxnRequest.Get(List.of(secondKey)))))
        .containsExactly(expected);
    Key prefix = Key.of("");
    List<ScanEntry> entries = new ArrayList<>();
    for (byte[] cursor = new byte[0]; cursor != null; ) {
      var page =
          (TxnReply.Page)
              cluster.awaitReply(
                  connection.sendRequest(
                      new TxnRequest.Scan(1, TxnOptions.READ_ONLY, prefix, cursor, 100)));
      entries.addAll(page.entries());
      cursor = page.nextCursor();
    }
    assertThat(entries)
        .filteredOn(entry -> entry.key().equals(secondKey))
        .singleElement()
        .satisfies(entry -> assertThat(entry.value()).asString().isEqualTo(expected));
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
  void counterWithoutAnyHomeCopyIsAbsentBecauseItsCreditsMayBeSpent(int homeDelta) {
    commitFiveStripeCredits();
    commitWrite(coordinator, createAdd(secondKey, homeDelta));

    destroyDisks(List.of(getLeader(2), coordinator, observer));
    acceptLoss(2);

    assertThat(readStripe().creditSum()).isEqualTo(5);
    assertThat(readBothKeys()).containsExactly("5", null);
  }
}
