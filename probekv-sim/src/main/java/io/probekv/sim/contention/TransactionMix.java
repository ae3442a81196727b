package io.probekv.sim.contention;

import io.probekv.bench.generator.WeightedSampler;
import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Draws transactions that read accounts in one or more steps, and then write them all. */
final class TransactionMix {
  /** {@code steps} has the keys of each read. */
  record Plan(String label, boolean isShared, List<List<Key>> steps) {
    List<Key> listKeys() {
      return steps.stream().flatMap(List::stream).distinct().toList();
    }
  }

  static final String SMALL_LABEL = "small";

  @Option(names = "--accounts")
  int accountCount = 200;

  @Option(names = "--skew", description = "The Zipf exponent of the small transactions' accounts.")
  double skew;

  @Option(names = "--min-keys")
  int minKeyCount = 2;

  @Option(names = "--max-keys")
  int maxKeyCount = 5;

  @Option(names = "--one-read", description = "Small transactions read all keys in one request.")
  boolean readsAtOnce;

  @Option(names = "--shared", description = "Small transactions read with shared locks.")
  boolean readsShared;

  @Option(names = "--large-share", description = "The share of large transactions, from 0 to 1.")
  double largeShare;

  @Option(
      names = "--large-exclusive",
      description = "They read with exclusive instead of shared locks.")
  boolean isLargeExclusive;

  @Option(names = "--large-keys", description = "The accounts that one of them reads.")
  int largeKeyCount = 300;

  @Option(
      names = "--checkouts",
      description = "The small transactions are the checkouts of payments-locking.")
  boolean runsCheckouts;

  @Option(
      names = "--customer-share",
      description = "The share of transfers between two of 100,000 other accounts.")
  double customerShare;

  @Option(names = "--record", description = "Small transactions first lock an idempotency record.")
  boolean locksRecord;

  @Option(
      names = "--record-with-account",
      description = "They lock that record together with their first account, as payments do.")
  boolean locksRecordWithAccount;

  private @Nullable WeightedSampler sampler;

  Plan drawPlan(RandomGenerator random) {
    if (random.nextDouble() < largeShare) {
      List<Key> keys = drawAccounts(random.ints(0, accountCount), largeKeyCount);
      return new Plan("large", !isLargeExclusive, List.of(keys));
    }
    WeightedSampler accounts =
        sampler != null ? sampler : WeightedSampler.createZipf(accountCount, skew);
    sampler = accounts;
    IntStream indexes = IntStream.generate(() -> accounts.sampleIndex(random));
    List<Key> keys = new ArrayList<>();
    if (runsCheckouts) {
      keys.add(Key.of("customer:" + random.nextInt(1_000_000)));
      keys.addAll(drawAccounts(indexes, random.nextInt(10) == 0 ? random.nextInt(2, 4) : 1));
      keys.add(Key.of("fee:" + random.nextInt(16)));
    } else if (customerShare > 0 && random.nextDouble() < customerShare) {
      keys.addAll(drawAccounts(random.ints(accountCount, accountCount + 100_000), 2));
    } else {
      keys.addAll(drawAccounts(indexes, random.nextInt(minKeyCount, maxKeyCount + 1)));
    }
    if (locksRecord) {
      keys.add(0, drawRecordKey(keys.get(0), random));
    }
    List<List<Key>> steps =
        new ArrayList<>(readsAtOnce ? List.of(keys) : keys.stream().map(List::of).toList());
    if (locksRecordWithAccount) {
      List<Key> firstKeys = new ArrayList<>(steps.get(0));
      firstKeys.add(drawRecordKey(keys.get(0), random));
      steps.set(0, firstKeys);
    }
    return new Plan(SMALL_LABEL, readsShared, steps);
  }

  /** Returns {@code share} of the accounts. */
  List<Key> listAccounts(double share) {
    return drawAccounts(IntStream.range(0, accountCount), (int) (share * accountCount));
  }

  private static Key drawRecordKey(Key account, RandomGenerator random) {
    return Key.of("{" + account + "}:record:" + random.nextLong());
  }

  private static List<Key> drawAccounts(IntStream indexes, int count) {
    return indexes.distinct().limit(count).mapToObj(index -> Key.of("account:" + index)).toList();
  }
}
