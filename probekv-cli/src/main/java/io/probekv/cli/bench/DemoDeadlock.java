package io.probekv.cli.bench;

import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.DeadlockCycle;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * Makes three transactions wait for each other, and prints the cycle that the victim is told about.
 */
final class DemoDeadlock {
  private static final List<String> NAMES = List.of("alice", "bob", "carol");

  private DemoDeadlock() {}

  /** Returns whether exactly one transaction was aborted, with {@code DEADLOCK}. */
  static boolean showDeadlock(ProbeKvClient client, Consumer<String> output) {
    output.accept("\nThree transfers each lock their source, then request the next one's source:");
    List<AsyncTransaction> transfers = new ArrayList<>();
    for (int i = 0; i < NAMES.size(); i++) {
      // A write with retries first, because a new cluster's first request may be redirected or
      // refused.
      client.write(List.of(new Write.Add(getBalanceKey(i), 100, 0)));
      transfers.add(
          client.beginAsyncTransaction(
              TransactionOptions.DEFAULT.withLabel(getName(i) + " pays " + getName(i + 1))));
    }
    for (int i = 0; i < NAMES.size(); i++) {
      transfers.get(i).getForUpdate(getBalanceKey(i)).join();
    }
    long startNanos = System.nanoTime();
    List<Throwable> errors = new CopyOnWriteArrayList<>();
    CompletableFuture<?>[] outcomes = new CompletableFuture<?>[NAMES.size()];
    Arrays.setAll(
        outcomes,
        i ->
            finishTransfer(transfers.get(i), i)
                .handle(
                    (result, error) ->
                        error != null && errors.add(TargetErrors.unwrapError(error))));
    CompletableFuture.allOf(outcomes).join();
    DeadlockCycle cycle =
        errors.size() == 1 && errors.get(0) instanceof ProbeKvException failure
            ? failure.getCycle()
            : null;
    if (cycle == null) {
      output.accept("Expected exactly one DEADLOCK, but the errors were " + errors);
      return false;
    }
    printCycle(cycle, output);
    output.accept(
        "DEADLOCK aborted '"
            + cycle.members().get(0).label()
            + "'; the other two had committed after "
            + (System.nanoTime() - startNanos) / 1_000_000
            + " ms.\n");
    return true;
  }

  private static void printCycle(DeadlockCycle cycle, Consumer<String> output) {
    for (int i = 0; i < cycle.members().size(); i++) {
      DeadlockCycle.Member member = cycle.members().get(i);
      output.accept(
          String.format(
              Locale.ROOT,
              "  '%s' waits for %s at shard %d, held by '%s'",
              member.label(),
              member.key(),
              member.shardId(),
              cycle.members().get((i + 1) % cycle.members().size()).label()));
    }
  }

  private static CompletableFuture<?> finishTransfer(AsyncTransaction transfer, int index) {
    return transfer
        .getForUpdate(getBalanceKey(index + 1))
        .thenCompose(
            unused -> {
              transfer.add(getBalanceKey(index), -10);
              transfer.add(getBalanceKey(index + 1), 10);
              return transfer.commit();
            });
  }

  private static String getName(int index) {
    return NAMES.get(index % NAMES.size());
  }

  private static Key getBalanceKey(int index) {
    return Key.of("{" + getName(index) + "}:balance");
  }
}
