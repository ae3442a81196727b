package io.probekv.sim.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row of a parameterized test is the control, without the trigger.
 */
final class OpenCommitBugsTest extends StripeLossFixture {
  @ParameterizedTest
  @CsvSource({"2000, 5", "0, 0"})
  void fundingJustAfterTheSurvivorStoppedLosesCredits(int delayMs, String expectedBalance) {
    commitFiveStripeCredits();
    observer.getProcess().pause();
    simulator.runForMs(delayMs);
    restripeSecondKey(1, 1);
    observer.kill();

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
}
