package io.probekv.bench.history;

import io.probekv.bench.history.TransactionPlan.BlindWrite;
import io.probekv.bench.history.TransactionPlan.Kind;
import io.probekv.bench.history.TransactionPlan.Mutation;
import io.probekv.bench.history.TransactionPlan.ReadKeys;
import io.probekv.bench.history.TransactionPlan.ReadStep;
import io.probekv.protocol.Condition;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Generates the transactions of one history: list appends, blind writes and deletes, commuting
 * adds, payments with floors, conditions, one-request transactions with resends, snapshot reads and
 * scans. Each instance draws its own key count and shares, so some histories are nearly all of one
 * type.
 */
public final class CheckWorkload {
  /** A positive int64 has this many base-4 digits. */
  static final int ADDS_PER_COUNTER = 31;

  private static final int ACTIVE_COUNTERS = 2;
  private final History history;
  private final KeySpace keySpace;
  private final Random random;
  private final int keyCount;
  private final double snapshotShare;
  private final double listShare;
  private final double counterShare;
  private final double paymentShare;
  private final double exclusiveShare;
  private final double conditionShare;
  private final double declineShare;
  private final double executeShare;
  private final int maxPaddingBytes;
  private final boolean favorsEarlyRelease;
  private final List<Attempt> executeAttempts = new ArrayList<>();
  private int addCount;

  public CheckWorkload(String name, long seed) {
    this(name, seed, false);
  }

  /**
   * With {@code favorsEarlyRelease}, most transactions lock every key that they write, in order,
   * among a few keys.
   */
  public CheckWorkload(String name, long seed, boolean favorsEarlyRelease) {
    this.favorsEarlyRelease = favorsEarlyRelease;
    double otherWeight = favorsEarlyRelease ? 0.15 : 1;
    random = new Random(seed);
    keySpace = new KeySpace(name, random.nextInt(2, 9));
    history = new History(keySpace);
    keyCount = 3 << random.nextInt(favorsEarlyRelease ? 2 : 4);
    snapshotShare = random.nextDouble(0.05, 0.5);
    listShare = random.nextDouble(favorsEarlyRelease ? 0.8 : 0.05, 1);
    counterShare = otherWeight * random.nextDouble(0.05, 1);
    paymentShare = otherWeight * random.nextDouble(0.05, 1);
    exclusiveShare = random.nextDouble(favorsEarlyRelease ? 0.9 : 0.5, 1);
    maxPaddingBytes = random.nextInt(8) == 0 ? 8192 : 128;
    conditionShare = otherWeight * random.nextDouble(0.3);
    declineShare = random.nextDouble(0.25);
    executeShare = otherWeight * random.nextDouble(0.4);
  }

  public History getHistory() {
    return history;
  }

  public Attempt startAttempt(long nowMicros) {
    if (drawBoolean(snapshotShare)) {
      return history.startAttempt(createSnapshotPlan(), nowMicros);
    }
    if (!drawBoolean(executeShare)) {
      return history.startAttempt(createLockingPlan(), nowMicros);
    }
    if (!executeAttempts.isEmpty() && drawBoolean(0.4)) {
      return startResend(nowMicros);
    }
    Attempt attempt = history.startAttempt(createExecutePlan(), nowMicros);
    executeAttempts.add(attempt);
    return attempt;
  }

  /** Mostly resends a recent request, which may still run. Sometimes it changes the operations. */
  private Attempt startResend(long nowMicros) {
    int count = executeAttempts.size();
    Attempt original =
        executeAttempts.get(
            count - 1 - random.nextInt(drawBoolean(0.7) ? Math.min(2, count) : count));
    TransactionPlan plan =
        original.findFirstDecidedSend() != null && drawBoolean(0.15)
            ? createPlan(Kind.KEY_REUSE, List.of(), List.of(createRecordWrite()))
            : createPlan(Kind.RESEND, List.of(), List.of());
    return history.startAttempt(plan, original, nowMicros);
  }

  private TransactionPlan createExecutePlan() {
    List<Mutation> mutations = new ArrayList<>();
    while (mutations.isEmpty()) {
      if (drawBoolean(listShare / 2)) {
        planCondition(mutations, drawBoolean(0.7));
      }
      if (drawBoolean(counterShare / 2)) {
        planAdds(mutations);
      }
      if (drawBoolean(paymentShare / 2)) {
        planPayment(null, mutations);
      }
    }
    return createPlan(Kind.EXECUTE, List.of(), mutations);
  }

  private TransactionPlan createPlan(Kind kind, List<ReadStep> reads, List<Mutation> mutations) {
    return new TransactionPlan(
        kind,
        reads,
        mutations,
        drawBoolean(0.1) ? 1 << random.nextInt(10) : 0,
        drawBoolean(0.05) ? 1 << random.nextInt(12) : 0);
  }

  private TransactionPlan createSnapshotPlan() {
    if (drawBoolean(0.15)) {
      Key prefix =
          drawBoolean(0.3) ? keySpace.getPrefix() : keySpace.getTagPrefix(random.nextInt(keyCount));
      return new TransactionPlan(
          Kind.READ_ONLY,
          List.of(new TransactionPlan.ScanPrefix(prefix, 8 << random.nextInt(7))),
          List.of());
    }
    Kind kind = random.nextBoolean() ? Kind.GET : Kind.READ_ONLY;
    List<ReadStep> reads = new ArrayList<>();
    for (int remaining = kind == Kind.GET ? 1 : random.nextInt(1, 4); remaining > 0; remaining--) {
      Set<Key> keys = new LinkedHashSet<>();
      do {
        keys.addAll(drawBoolean(0.15) ? getBalanceKeys() : drawReadKeys());
      } while (drawBoolean(0.6));
      reads.add(new ReadKeys(false, List.copyOf(keys)));
    }
    return new TransactionPlan(kind, reads, List.of());
  }

  private TransactionPlan createLockingPlan() {
    List<ReadStep> reads = new ArrayList<>();
    List<Mutation> mutations = new ArrayList<>();
    boolean writes = drawBoolean(0.85);
    while (writes && mutations.isEmpty()) {
      boolean hasAppends = drawBoolean(listShare / 2);
      if (hasAppends) {
        planAppends(reads, mutations);
      }
      if (drawBoolean(conditionShare / 2)) {
        planCondition(mutations, !hasAppends && drawBoolean(0.7));
      }
      if (drawBoolean(counterShare / 2)) {
        planAdds(mutations);
      }
      if (drawBoolean(paymentShare / 2)) {
        planPayment(reads, mutations);
      }
    }
    while ((!writes && reads.isEmpty()) || drawBoolean(0.3)) {
      reads.add(new ReadKeys(drawBoolean(0.1), drawReadKeys()));
    }
    if (!reads.isEmpty() && drawBoolean(declineShare)) {
      // No payment funds this account.
      mutations.add(
          new BlindWrite(new Write.Add(keySpace.getKey(KeyKind.ACCOUNT, keyCount + 1), -1, 0)));
    }
    Collections.shuffle(reads, random);
    if (favorsEarlyRelease && drawBoolean(0.8)) {
      reads.sort(Comparator.comparing(read -> ((ReadKeys) read).keys().get(0)));
    }
    Kind kind = !reads.isEmpty() && drawBoolean(0.04) ? Kind.ROLLBACK : Kind.LOCKING;
    return createPlan(kind, reads, mutations);
  }

  private void planAppends(List<ReadStep> reads, List<Mutation> mutations) {
    List<Key> lists = new ArrayList<>();
    for (int index : drawDistinctIndexes(random.nextInt(1, 4), keyCount)) {
      Key list = keySpace.getKey(KeyKind.LIST, index);
      lists.add(list);
      mutations.add(new TransactionPlan.Append(list));
      Key mirror = keySpace.findMirrorKey(index);
      if (mirror != null) {
        if (favorsEarlyRelease && drawBoolean(0.8)) {
          lists.add(mirror);
        }
        mutations.add(createMirrorWrite(mirror));
      }
    }
    if (random.nextBoolean()) {
      reads.add(new ReadKeys(drawBoolean(exclusiveShare), lists));
    } else {
      lists.forEach(list -> reads.add(new ReadKeys(drawBoolean(exclusiveShare), List.of(list))));
    }
  }

  /** Adds a condition on one list. With {@code appends}, it is a compare-and-set without a read. */
  private void planCondition(List<Mutation> mutations, boolean appends) {
    int index = random.nextInt(keyCount);
    Key list = keySpace.getKey(KeyKind.LIST, index);
    if (!appends && random.nextBoolean()) {
      mutations.add(new TransactionPlan.Require(new Condition.Exists(list)));
      return;
    }
    byte[] expected = drawBoolean(0.1) ? null : history.findAcknowledgedValue(list);
    mutations.add(
        new TransactionPlan.Require(
            expected == null ? new Condition.Absent(list) : new Condition.Equals(list, expected)));
    if (appends) {
      mutations.add(
          new BlindWrite(new Write.Put(list, IdLists.appendId(expected, history.getNextId()), 0)));
      Key mirror = keySpace.findMirrorKey(index);
      if (mirror != null) {
        mutations.add(createMirrorWrite(mirror));
      }
    }
  }

  private Mutation createMirrorWrite(Key mirror) {
    return new BlindWrite(
        drawBoolean(0.3)
            ? new Write.Delete(mirror)
            : new Write.Put(mirror, IdLists.createPaddedValue(history.getNextId(), 0), 0));
  }

  private void planAdds(List<Mutation> mutations) {
    for (int remaining = random.nextInt(1, ACTIVE_COUNTERS + 1); remaining > 0; remaining--) {
      long delta = 1L << (2 * (addCount / ACTIVE_COUNTERS % ADDS_PER_COUNTER));
      mutations.add(
          new BlindWrite(new Write.Add(getCounterKey(addCount++), delta, Write.NO_FLOOR)));
    }
  }

  /** If {@code reads} is null, every leg is an add. */
  private void planPayment(@Nullable List<ReadStep> reads, List<Mutation> mutations) {
    List<Integer> parties = drawDistinctIndexes(random.nextInt(2, 4), keyCount + 1);
    if (!parties.contains(keyCount)
        && drawBoolean(history.getNextId() < 4 * keyCount ? 0.7 : 0.05)) {
      parties.set(0, keyCount);
    }
    long amount = random.nextInt(1, 10);
    for (int position = 0; position < parties.size(); position++) {
      Key key = getBalanceKey(parties.get(position));
      long delta = position == 0 ? -amount * (parties.size() - 1) : amount;
      if (reads != null && drawBoolean(favorsEarlyRelease ? 0.8 : 0.3)) {
        reads.add(new ReadKeys(drawBoolean(exclusiveShare), List.of(key)));
        mutations.add(new TransactionPlan.Adjust(key, delta));
      } else {
        mutations.add(
            new BlindWrite(
                new Write.Add(
                    key,
                    delta,
                    delta < 0 && KeyKind.of(key) == KeyKind.ACCOUNT ? 0 : Write.NO_FLOOR)));
      }
    }
    if (reads != null && favorsEarlyRelease) {
      reads.add(new ReadKeys(true, List.of(keySpace.getKey(KeyKind.RECORD, history.getNextId()))));
    }
    mutations.add(createRecordWrite());
  }

  private Mutation createRecordWrite() {
    int id = history.getNextId();
    return new BlindWrite(
        new Write.Put(
            keySpace.getKey(KeyKind.RECORD, id),
            IdLists.createPaddedValue(id, random.nextInt(maxPaddingBytes)),
            0));
  }

  private List<Key> drawReadKeys() {
    int index = random.nextInt(keyCount);
    double choice = random.nextDouble(listShare + counterShare + paymentShare);
    if (choice < listShare) {
      Key list = keySpace.getKey(KeyKind.LIST, index);
      Key mirror = keySpace.findMirrorKey(index);
      return mirror == null || random.nextBoolean() ? List.of(list) : List.of(list, mirror);
    }
    if (choice < listShare + counterShare) {
      return List.of(getCounterKey(Math.max(0, addCount - random.nextInt(4))));
    }
    return List.of(
        random.nextBoolean()
            ? getBalanceKey(index)
            : keySpace.getKey(
                KeyKind.RECORD, Math.max(0, history.getNextId() + random.nextInt(-6, 3))));
  }

  private Key getCounterKey(int addIndex) {
    return keySpace.getKey(
        KeyKind.COUNTER,
        addIndex / (ACTIVE_COUNTERS * ADDS_PER_COUNTER) * ACTIVE_COUNTERS
            + addIndex % ACTIVE_COUNTERS);
  }

  /** Returns an account, or the issuer if {@code index} equals the key count. */
  private Key getBalanceKey(int index) {
    return index == keyCount
        ? keySpace.getKey(KeyKind.ISSUER, 0)
        : keySpace.getKey(KeyKind.ACCOUNT, index);
  }

  private List<Key> getBalanceKeys() {
    return IntStream.rangeClosed(0, keyCount).mapToObj(this::getBalanceKey).toList();
  }

  private List<Integer> drawDistinctIndexes(int count, int bound) {
    Set<Integer> indexes = new LinkedHashSet<>();
    while (indexes.size() < count) {
      indexes.add(random.nextInt(bound));
    }
    return new ArrayList<>(indexes);
  }

  private boolean drawBoolean(double probability) {
    return random.nextDouble() < probability;
  }
}
