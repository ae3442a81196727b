package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row of a parameterized test is the control, without the trigger.
 */
final class OpenCommitBugsTest extends LostDiskFixture {
  /** The correct value is at least 5, which the healthy shard stores. */
  @Test
  void homeShardWithoutAnyCopyLosesTheCreditsOfAHealthyShard() {
    commitFiveStripeCredits();

    destroyDisks(List.of(getLeader(2), coordinator, observer));
    acceptLoss(2);

    assertThat(readStripe()).asString().isEqualTo("5");
    assertThat(readBothKeys()).containsExactly("5", null);
  }

  @ParameterizedTest
  @CsvSource({"false, 5", "true, 0"})
  void fundingThatTheSurvivorMissedLosesCredits(boolean isFunded, String expectedBalance) {
    commitFiveStripeCredits();
    observer.kill();
    if (isFunded) {
      // An unchanged stripe count requests funding.
      restripeSecondKey(1, 1);
    }
    assertThat(readStripe()).asString().isEqualTo(expectedBalance);

    destroyDisks(List.of(getLeader(2), coordinator));
    acceptLoss(2);

    assertThat(readBothKeys()).containsExactly("5", expectedBalance);
  }

  @ParameterizedTest
  @CsvSource({"2, false", "30, true"})
  void oldPrepareThatIsResentToANewLeaderHasAnUnknownOutcome(int waitSeconds, boolean isUnknown) {
    SimTransaction holder = beginTransaction(coordinator);
    awaitValues(holder.readForUpdate(firstKey));
    CompletableFuture<Reply> commit =
        coordinator
            .openConnection(0)
            .beginTransaction(new TxnOptions(false, 0, 60_000, ""))
            .commit(createAdd(firstKey, 1));
    for (int second = 0; second < waitSeconds; second++) {
      commitWrite(observer, createAdd(cluster.findKey(1, "other"), 1));
      awaitValues(holder.readForUpdate(firstKey));
      simulator.runForMs(1000);
    }
    assertThat(commit).isNotDone();

    replaceLeader(1);
    cluster.awaitReply(holder.rollback());

    assertThat(awaitErrorCode(commit)).isEqualTo(isUnknown ? ErrorCode.OUTCOME_UNKNOWN : null);
    assertThat(readBothKeys()).containsExactly(isUnknown ? null : "1", null);
  }

  /** Each commit adds 1 to the first key and to the second key's stripe, both on shard 1. */
  private void commitFiveStripeCredits() {
    commitWrite(coordinator, SimTransaction.createPut(secondKey, "0"));
    restripeSecondKey(0, 1);
    network.deliverMessage(
        new Envelope(
            coordinator.getId(),
            getLeader(2).getId(),
            new ShardMessage.QueryStripes(2, 0, secondKey)));
    simulator.runForMs(20);
    for (int index = 0; index < 5; index++) {
      assertThat(cluster.awaitReply(startCommit())).isEqualTo(OK);
    }
    simulator.runForMs(20);
    assertThat(readStripe()).asString().isEqualTo("5");
  }

  private byte @Nullable [] readStripe() {
    return getLeader(1).getShard(1).readAppliedValue(secondKey.getStripe(1));
  }

  private void restripeSecondKey(int currentCount, int targetCount) {
    var request = new CoordinatorMessage.Restripe(0, secondKey, currentCount, targetCount);
    network.deliverMessage(new Envelope(coordinator.getId(), coordinator.getId(), request));
    simulator.runForMs(200);
  }
}
