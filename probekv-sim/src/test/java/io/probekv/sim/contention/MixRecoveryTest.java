package io.probekv.sim.contention;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Contending transactions return to their earlier latency after a stall, in simulated time. */
class MixRecoveryTest {
  private final MixCommand command = new MixCommand();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void groupTransfersBehindAnIdempotencyRecordRecoverFromAPause(boolean isExplicit) {
    command.mix.locksRecord = true;
    command.isExplicit = isExplicit;
    command.rates = Collections.nCopies(6, isExplicit ? 600 : 800);
    command.pausesMsBySecond = Map.of(2, isExplicit ? 400 : 300);

    List<MixCommand.Second> seconds = command.measureSeconds();

    assertThat(seconds).allMatch(second -> second.failureCount == 0);
    assertThat(seconds.get(5).getCommitCount()).isGreaterThan(command.rates.get(5) * 4 / 5);
    assertThat(seconds.get(5).getPercentileMs(50))
        .isLessThan(2 * seconds.get(1).getPercentileMs(50));
  }

  /** Every wallet has a long queue when the stall ends, so no waiter has a permit. */
  @Test
  void groupTransfersRecoverFromLongQueuesOnAllWallets() {
    command.mix.accountCount = 400;
    command.mix.locksRecordWithAccount = true;
    command.hopMicros = 6000;
    command.clientHopMicros = 6000;
    command.rates = Collections.nCopies(30, 320);
    command.stallsMsBySecond = Map.of(0, 20_000);

    List<MixCommand.Second> seconds = command.measureSeconds();

    assertThat(seconds.subList(28, 30))
        .allSatisfy(
            second -> {
              assertThat(second.failureCount).isZero();
              assertThat(second.getCommitCount()).isGreaterThan(250);
              assertThat(second.getPercentileMs(99)).isLessThan(500);
            });
  }

  @Test
  void excessOfAnOverloadedMerchantIsRefusedInsteadOfRetried() {
    command.mix.runsCheckouts = true;
    command.mix.accountCount = 10_000;
    command.mix.skew = 0.99;
    command.hopMicros = 3000;
    command.clientHopMicros = 3000;
    command.rates = Collections.nCopies(12, 2500);

    MixCommand.Second last = command.measureSeconds().get(11);

    assertThat(last.getCommitCount()).isGreaterThan(500);
    assertThat(last.abortCounts.getOrDefault(ErrorCode.ABORTED, 0)).isLessThan(100);
    assertThat(last.getPercentileMs(99)).isLessThan(4500);
  }
}
