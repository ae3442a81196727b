package io.probekv.bench.driver;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class RetriesTest {
  private final AtomicLong finishedCount = new AtomicLong();
  private final List<CompletableFuture<Boolean>> attempts = new ArrayList<>();

  @Test
  void refusedBatchIsRepeatedUntilNoOtherBatchFinishes() {
    CompletableFuture<?> result = startBatch();
    finishOtherBatch();
    failAttempt(0, ErrorCode.OVERLOADED);
    assertThat(result).isNotDone();

    failAttempt(1, ErrorCode.OVERLOADED);
    assertThat(result).isCompletedExceptionally();
    assertThat(attempts).hasSize(2);
  }

  @Test
  void otherErrorEndsBatchDespiteProgress() {
    CompletableFuture<?> result = startBatch();
    finishOtherBatch();
    failAttempt(0, ErrorCode.UNAVAILABLE);
    assertThat(result).isCompletedExceptionally();
    assertThat(attempts).hasSize(1);
  }

  private CompletableFuture<?> startBatch() {
    return Retries.retryWhileProgressing(
        () -> {
          CompletableFuture<Boolean> attempt = new CompletableFuture<>();
          attempts.add(attempt);
          return attempt;
        },
        finishedCount);
  }

  private void finishOtherBatch() {
    Retries.retryWhileProgressing(() -> CompletableFuture.completedFuture(true), finishedCount)
        .join();
  }

  private void failAttempt(int index, ErrorCode code) {
    attempts.get(index).completeExceptionally(new ProbeKvException(code, "refused"));
  }
}
