package io.probekv.sim.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Outcome;
import io.probekv.protocol.Write;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** {@code runIdempotent} locks the keys of {@code withInitialLocks} together with its record. */
class InitialLocksTest extends SimClientFixture {
  private static final Key BALANCE = Key.of("{customer}:balance");
  private static final Key LIMIT = Key.of("{customer}:limit");
  private static final TransactionOptions OPTIONS =
      TransactionOptions.DEFAULT.withInitialLocks(BALANCE);

  private int runCount;

  InitialLocksTest() {
    super(3, 3);
    awaitResult(
        client.writeAsync(List.of(new Write.Add(BALANCE, 100, 0), new Write.Add(LIMIT, 7, 0))));
  }

  @Test
  void readOfAnInitialLockNeedsNoRoundTrip() {
    CompletableFuture<Boolean> call =
        client.runIdempotentAsync(
            "{customer}:payment",
            OPTIONS,
            transaction -> {
              boolean isLockedKeyReady = transaction.getLong(BALANCE).isDone();
              CompletableFuture<Long> limit = transaction.getLong(LIMIT);
              boolean isOtherKeyReady = limit.isDone();
              return limit.thenApply(value -> isLockedKeyReady && !isOtherKeyReady && value == 7);
            });
    assertThat(awaitResult(call)).isTrue();
  }

  @Test
  void concurrentDebitsLoseNoUpdateAndRepeatsRunNoFunction() {
    List<CompletableFuture<Long>> calls =
        IntStream.range(0, 20).mapToObj(i -> startDebit(i % 10)).toList();
    List<Long> results = calls.stream().map(this::awaitResult).toList();

    assertThat(results.subList(0, 10)).doesNotHaveDuplicates().isEqualTo(results.subList(10, 20));
    assertThat(readBalance()).isEqualTo("90");
    int earlierRunCount = runCount;
    assertThat(awaitResult(startDebit(3))).isEqualTo(results.get(3));
    assertThat(runCount).isEqualTo(earlierRunCount);
  }

  @Test
  void readSeesOwnWritesButNoChangeToAnEarlierResult() {
    CompletableFuture<Long> call =
        client.runIdempotentAsync(
            "{customer}:payment",
            OPTIONS,
            transaction ->
                transaction
                    .get(BALANCE)
                    .thenCompose(
                        value -> {
                          Arrays.fill(Objects.requireNonNull(value), (byte) '9');
                          transaction.add(BALANCE, 5);
                          return transaction.getLong(BALANCE);
                        }));
    assertThat(awaitResult(call)).isEqualTo(105);
    assertThat(readBalance()).isEqualTo("105");
  }

  @Test
  void valueThatIsNoCounterDeclinesTheCall() {
    awaitResult(client.writeAsync(List.of(new Write.Put(BALANCE, new byte[] {'x'}, 0))));
    assertThatThrownBy(() -> awaitResult(startDebit(1)))
        .hasMessageContaining("is not a decimal int64");
    assertThat(awaitResult(client.getOutcomeAsync("{customer}:payment:1")))
        .isEqualTo(Outcome.DECLINED);
  }

  private CompletableFuture<Long> startDebit(int paymentNumber) {
    return client.runIdempotentAsync(
        "{customer}:payment:" + paymentNumber,
        OPTIONS,
        transaction -> {
          runCount++;
          return transaction
              .getLongForUpdate(BALANCE)
              .thenApply(
                  balance -> {
                    transaction.putLong(BALANCE, balance - 1);
                    return balance - 1;
                  });
        });
  }

  private String readBalance() {
    return new String(
        awaitResult(client.getAllAsync(List.of(BALANCE))).get(0), StandardCharsets.US_ASCII);
  }
}
