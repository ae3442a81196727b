package io.probekv.sim.oracle;

import io.probekv.protocol.Key;
import io.probekv.sim.cluster.SimTransaction;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Transactions that lock keys exclusively, one at a time, and then write them all. */
enum ComparisonWorkload {
  /** 2 to 5 of 400 wallets in random order. */
  GROUP_TRANSFERS(32),
  /** 2 to 5 of 40 wallets in random order. */
  DENSE_GROUP_TRANSFERS(32),
  /** 2 of 1,000 accounts, approximately Zipf with exponent 1, in random order. */
  SKEWED_TRANSFERS(32),
  /** 2 to 5 of 64 wallets in ascending order, so there is no deadlock. */
  ORDERED_LOCKING(32),
  /** A private key and then one hot key, so there is no deadlock. */
  HOT_KEY(500);

  final int clientCount;

  ComparisonWorkload(int clientCount) {
    this.clientCount = clientCount;
  }

  LockPlan drawPlan(RandomGenerator random) {
    List<Key> keys = drawKeyIndexes(random).mapToObj(index -> Key.of("account:" + index)).toList();
    return new LockPlan(
        keys.stream().map(key -> new LockPlan.Step(List.of(key), true, 0)).toList(),
        keys.stream().map(key -> SimTransaction.createPut(key, "1")).toList(),
        LockPlan.LONG_LOCK_TIMEOUT_MS,
        0);
  }

  private IntStream drawKeyIndexes(RandomGenerator random) {
    return switch (this) {
      case GROUP_TRANSFERS -> drawWallets(random, 400);
      case DENSE_GROUP_TRANSFERS -> drawWallets(random, 40);
      case SKEWED_TRANSFERS ->
          random.doubles().mapToInt(fraction -> (int) Math.pow(1001, fraction)).distinct().limit(2);
      case ORDERED_LOCKING -> drawWallets(random, 64).sorted();
      case HOT_KEY -> IntStream.of(random.nextInt(1, Integer.MAX_VALUE), 0);
    };
  }

  private static IntStream drawWallets(RandomGenerator random, int walletCount) {
    return random.ints(0, walletCount).distinct().limit(random.nextInt(2, 6));
  }
}
