import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.shard.data.*;
import io.probekv.core.shard.state.*;
import io.probekv.core.storage.*;
import io.probekv.protocol.*;
import io.probekv.protocol.stripe.*;
import java.lang.management.*;
import java.util.*;
import java.util.function.*;

/**
 * Times one follower loop that applies checkouts to three shards, without Raft or a store. See
 * journal/decisions/value-table.md. Arguments: customers, cache in MiB, payments in millions.
 */
public class ApplyBenchmark {
  static final int SHARD_COUNT = 3, PAYMENTS_PER_ENTRY = 20, ROUND_PAYMENTS = Integer.getInteger("round", 120_000);
  static final com.sun.management.ThreadMXBean THREADS =
      (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
  static final SplittableRandom random = new SplittableRandom(1);
  static final Map<String, byte[]> metadata = new HashMap<>();
  static long now = 1L << 50, sequence, storeLookupCount, storedCount;
  static int customerCount;

  static final StoreWriter WRITER = new StoreWriter() {
    public void put(byte[] k, int ko, int kl, byte[] v, int vo, int vl) {
      storedCount++;
      if (k[ko] == 0 && now == 1L << 50) metadata.put(Arrays.toString(k), v);
    }
    public void delete(byte[] key) {}
    public void deleteRange(KeyRange range) {}
  };

  /** Has no user's key, so a miss costs nothing here. It is counted instead. */
  static final Store STORE = (Store) java.lang.reflect.Proxy.newProxyInstance(
      Store.class.getClassLoader(), new Class<?>[] {Store.class}, (proxy, method, arguments) ->
          switch (method.getName()) {
            case "get" -> metadata.get(Arrays.toString((byte[]) arguments[0]));
            case "mayContain" -> storeLookupCount++ < 0;
            case "openView" -> java.lang.reflect.Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {StoreView.class}, (p, m, a) -> null);
            default -> throw new UnsupportedOperationException(method.getName());
          });

  static Key getBalanceKey(String kind, int index) {
    return Key.of("_bench:{" + kind + ":" + index + "}:b");
  }

  static ShardCommand.Prepare createPrepare(int[] participants, List<Write> writes) {
    now += 4;
    return new ShardCommand.Prepare(new TxnId(1 + (int) (sequence % 3), 0, 77 + sequence % 3, sequence++),
        now, now, now + 1, 0, participants, WriteList.copyOf(writes), List.of(), List.of(), List.of(), 0);
  }

  /** Every key of shard {@code s} has an index that is {@code s} modulo the shard count. */
  static int drawIndex(int count, int shard, boolean isSkewed) {
    int range = count / SHARD_COUNT;
    return shard + SHARD_COUNT * (isSkewed ? (int) Math.pow(range, random.nextDouble()) - 1 : random.nextInt(range));
  }

  static Write createCredit(int shard) {
    int index = drawIndex(10_000, shard, true);
    Key key = getBalanceKey("merchant", index);
    return new Write.Add(index < 30 ? key.getStripe(1) : key, 970, Write.NO_FLOOR);
  }

  static byte[] createEntry(int shard, List<ShardCommand> outcomes) {
    List<ShardCommand> commands = new ArrayList<>(outcomes);
    outcomes.clear();
    for (int i = 0; i < PAYMENTS_PER_ENTRY; i++) {
      int customer = drawIndex(customerCount, shard, false);
      Write debit = new Write.Put(getBalanceKey("customer", customer), Decimals.formatLong(random.nextInt(1 << 28)), 0);
      Write record = new Write.Put(
          Key.of("_bench:{customer:" + customer + "}:p:" + Long.toHexString(random.nextLong())), new byte[128], 0);
      Write fee = new Write.Add(getBalanceKey("fee", shard).getStripe(1), 30, Write.NO_FLOOR);
      if (random.nextInt(10) < 7) {
        commands.add(createPrepare(new int[] {shard + 1}, List.of(debit, createCredit(shard), fee, record)));
        continue;
      }
      for (List<Write> writes : List.of(List.of(debit, fee, record), List.of(createCredit(shard)))) {
        ShardCommand.Prepare prepare = createPrepare(new int[] {shard + 1, 4}, writes);
        commands.add(prepare);
        outcomes.add(new ShardCommand.Outcome(prepare.txnId(), now + 3));
      }
    }
    return ShardCommand.Batch.CODEC.encode(new ShardCommand.Batch(commands));
  }

  static void applyEntry(ShardState state, CommandPrefetcher prefetcher, byte[] entry) {
    List<ShardCommand> commands = ShardCommand.Batch.decodeEntry(entry).commands();
    prefetcher.findUncachedCounters(commands);
    for (int i = 0; i < commands.size(); i++) {
      if (commands.get(i) instanceof ShardCommand.Outcome outcome
          && state.getTransactions().contradictsEarlyOutcome(outcome)) throw new AssertionError();
      state.applyCommand(commands.get(i), 1, 0);
    }
  }

  static void writeCheckpoint(ShardState state) {
    state.applyCommand(new ShardCommand.Forget(now - 1_000_000, new int[0], new long[0]), 1, 0);
    state.takeCheckpoint().writeTo(WRITER);
    state.onCheckpointWritten();
  }

  public static void main(String[] arguments) {
    customerCount = Integer.parseInt(arguments[0]);
    KeyLoader loader = new KeyLoader(STORE, new ValueTable(Long.parseLong(arguments[1]) << 20), new SimpleMeterRegistry(), () -> 0);
    ShardState[] states = new ShardState[SHARD_COUNT];
    CommandPrefetcher[] prefetchers = new CommandPrefetcher[SHARD_COUNT];
    List<List<ShardCommand>> outcomes = new ArrayList<>();
    for (int s = 0; s < SHARD_COUNT; s++) {
      ShardState.createInitialState(s + 1, 0, Key.SLOT_COUNT).writeTo(WRITER);
      states[s] = new ShardState(s + 1, loader, new HybridClock(() -> 0), () -> 0, count -> {}, () -> 3);
      prefetchers[s] = new CommandPrefetcher(states[s], loader.getPrefetcher());
      outcomes.add(new ArrayList<>());
    }
    byte[] stripe = new StripedCounter(0, 0, EpochSums.of(1, 0, 5)).encodeValue();
    for (int i = 0; i < customerCount; i++) {
      List<Write> writes = new ArrayList<>(List.of(new Write.Put(getBalanceKey("customer", i), Decimals.formatLong(1 << 28), 0)));
      if (i < 10_000) writes.add(new Write.Put(getBalanceKey("merchant", i), Decimals.formatLong(0), 0));
      for (String kind : i < 30 ? List.of("merchant", "fee") : List.<String>of()) {
        writes.add(new Write.Put(getBalanceKey(kind, i).getStripe(1), stripe, 0, ValueKind.STRIPED_WITH_EPOCHS));
      }
      states[i % SHARD_COUNT].applyCommand(createPrepare(new int[] {1}, writes), 1, 0);
      if (i % 100_000 == 0) writeCheckpoint(states[i % SHARD_COUNT]);
    }
    int roundCount = (int) (Double.parseDouble(arguments[2]) * 1e6 / ROUND_PAYMENTS);
    double[][] rows = new double[4][roundCount];
    for (int round = 0; round < roundCount; round++) {
      byte[][] entries = new byte[ROUND_PAYMENTS / PAYMENTS_PER_ENTRY][];
      Arrays.setAll(entries, i -> createEntry(i % SHARD_COUNT, outcomes.get(i % SHARD_COUNT)));
      long startBytes = THREADS.getCurrentThreadAllocatedBytes(), startNanos = THREADS.getCurrentThreadCpuTime();
      long maxNanos = 0;
      for (int i = 0; i < entries.length; i++) {
        long entryNanos = System.nanoTime();
        applyEntry(states[i % SHARD_COUNT], prefetchers[i % SHARD_COUNT], entries[i]);
        maxNanos = Math.max(maxNanos, System.nanoTime() - entryNanos);
      }
      long endNanos = THREADS.getCurrentThreadCpuTime();
      rows[0][round] = (endNanos - startNanos) / (double) ROUND_PAYMENTS;
      rows[1][round] = (THREADS.getCurrentThreadAllocatedBytes() - startBytes) / (double) ROUND_PAYMENTS;
      rows[2][round] = maxNanos / 1000.0;
      Arrays.stream(states).forEach(ApplyBenchmark::writeCheckpoint);
      rows[3][round] = (THREADS.getCurrentThreadCpuTime() - endNanos) / (double) ROUND_PAYMENTS;
    }
    long cachedCount = 0;
    for (int i = 0; i < customerCount; i += 97) {
      cachedCount += states[i % SHARD_COUNT].getData().isCached(getBalanceKey("customer", i)) ? 97 : 0;
    }
    double[] medians = new double[rows.length];
    for (int i = 0; i < rows.length; i++) {
      double[] secondHalf = Arrays.stream(rows[i]).skip(roundCount / 2).sorted().toArray();
      medians[i] = secondHalf[secondHalf.length / 2];
    }
    System.out.printf("apply %.0f ns (best round %.0f), %.0f bytes; longest entry of a round %.0f us; checkpoint %.0f ns; %.1f%% of customers cached; %d misses%n",
        medians[0], Arrays.stream(rows[0]).min().orElseThrow(), medians[1], medians[2], medians[3], 100.0 * cachedCount / customerCount, storeLookupCount);
  }
}
