package io.probekv.bench.interference;

import io.probekv.bench.driver.AccountKind;
import io.probekv.bench.driver.Accounts;
import io.probekv.bench.driver.Dataset;
import io.probekv.bench.driver.Namespace;
import io.probekv.bench.payments.Ledger;
import io.probekv.bench.scenario.Scenario;
import io.probekv.client.AsyncTransaction;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Creates the scenario of each {@link Interference}. Overwriting bounds the space that they take.
 */
public final class InterferenceScenarios {
  private static final int BULK_KEY_COUNT = 10_000;
  private static final int LOCK_HOLD_MS = 4_000;
  private static final int TTL_MS = 5_000;

  private final ProbeKvClient client;
  private final Accounts accounts;
  private final Ledger ledger;
  private final Map<Integer, DeletedRange> deletedRangesBySize = new HashMap<>();

  /** {@code client} should not be the payments', so that they do not share its connections. */
  public InterferenceScenarios(ProbeKvClient client, Accounts accounts, Ledger ledger) {
    this.client = client;
    this.accounts = accounts;
    this.ledger = ledger;
  }

  /** {@code scale} multiplies the concurrency, the rate or the number of deleted keys. */
  public Scenario createScenario(Interference kind, double scale) {
    MeasuredLoad load = new MeasuredLoad(kind.getLabel());
    return switch (kind) {
      case LARGE_PUTS -> load.createClosedLoop(scaleCount(64, scale), this::putLargeValue);
      case BULK_PUTS -> load.createClosedLoop(scaleCount(32, scale), this::putManyKeys);
      case LARGE_LOCKS -> load.createClosedLoop(scaleCount(220, scale), this::holdLargeLocks);
      case LARGE_GETS ->
          load.createClosedLoop(
              scaleCount(1, scale), random -> readCustomers(random, BULK_KEY_COUNT));
      case RANDOM_GETS -> load.createOpenLoop(3_000 * scale, random -> readCustomers(random, 1));
      case SCANS_AFTER_DELETES -> {
        DeletedRange range = getDeletedRange(scale);
        yield load.createClosedLoop(1, random -> range.scanRemainingKeys())
            .withSetup(range::deleteKeys);
      }
      case TTL_AFTER_DELETES -> {
        DeletedRange range = getDeletedRange(scale);
        yield load.createOpenLoop(10, random -> putExpiringKeys(random, range.getTag(), 1))
            .withSetup(range::deleteKeys);
      }
      case TTL_WRITES ->
          load.createOpenLoop(
              500 * scale, random -> putExpiringKeys(random, "{ttl:" + random.nextInt() + "}", 10));
      case FLOOR_ACCOUNT -> new FloorAccount(client, ledger).createScenario(4_500 * scale);
      case UNREAD_REPLIES -> new UnreadReplies(client, scaleCount(300, scale));
    };
  }

  static Write.Put createPut(RandomGenerator random, String name, int valueBytes, long ttlMs) {
    byte[] value = new byte[valueBytes];
    random.nextBytes(value);
    return new Write.Put(Namespace.BENCH.createKey(name), value, ttlMs);
  }

  private static int scaleCount(int count, double scale) {
    return (int) Math.ceil(count * scale);
  }

  private DeletedRange getDeletedRange(double scale) {
    return deletedRangesBySize.computeIfAbsent(
        scaleCount(5_000_000, scale), keyCount -> new DeletedRange(client, ledger, keyCount));
  }

  private CompletableFuture<?> putLargeValue(RandomGenerator random) {
    return client.writeAsync(
        List.of(createPut(random, "large:" + random.nextInt(1_000), Limits.MAX_VALUE_BYTES, 0)));
  }

  private CompletableFuture<?> putManyKeys(RandomGenerator random) {
    String prefix = "bulk:" + random.nextInt(1_000) + ":";
    return client.writeAsync(
        IntStream.range(0, BULK_KEY_COUNT)
            .mapToObj(i -> createPut(random, prefix + i, 100, 0))
            .toList());
  }

  private CompletableFuture<?> putExpiringKeys(RandomGenerator random, String tag, int keyCount) {
    return client.writeAsync(
        Stream.generate(
                () -> createPut(random, tag + "expiring:" + random.nextLong(), 1_000, TTL_MS))
            .limit(keyCount)
            .toList());
  }

  private CompletableFuture<?> holdLargeLocks(RandomGenerator random) {
    String prefix = "lock:" + random.nextLong() + ":" + "x".repeat(3_960);
    AsyncTransaction transaction = client.beginAsyncTransaction();
    return transaction
        .getAllForUpdate(
            IntStream.range(0, 2_000).mapToObj(i -> Namespace.BENCH.createKey(prefix + i)).toList())
        .thenCompose(
            values ->
                new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, LOCK_HOLD_MS, TimeUnit.MILLISECONDS))
        .whenComplete((result, error) -> transaction.close());
  }

  private CompletableFuture<?> readCustomers(RandomGenerator random, int count) {
    List<Key> keys =
        random
            .ints(count, 0, accounts.customerCount())
            .distinct()
            .mapToObj(index -> accounts.getBalanceKey(accounts.getId(AccountKind.CUSTOMER, index)))
            .toList();
    return client
        .getAllAsync(keys)
        .thenAccept(
            values -> {
              if (values.stream().anyMatch(value -> Dataset.parseBalance(value) < 0)) {
                ledger.recordViolation(
                    "a read of "
                        + keys.size()
                        + " customers returned a missing or negative balance");
              }
            });
  }
}
