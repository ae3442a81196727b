package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.Key;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/**
 * Measures one replica's CPU time and disk writes for the checkpoints of payments, and then its
 * reads, on Linux. Arguments: an empty directory, the cluster version, a payment count and a rate.
 */
final class StoreBenchmark {
  private static final int SHARD_COUNT = 9;
  private static final int CUSTOMER_COUNT = 1_000_000;
  private static final int PAYMENTS_PER_BATCH = 25_000;
  private static final int READ_COUNT = 20_000;
  private static final int RECORD_BYTES = 129;
  private static final int BALANCE_BYTES = 10;

  private final SplittableRandom random = new SplittableRandom(1);
  private final byte[][] balanceKeys = new byte[CUSTOMER_COUNT][];
  private final StorageFixture fixture;
  private long recordNumber = 1L << 60;

  private StoreBenchmark(StorageFixture fixture) {
    this.fixture = fixture;
    for (int customer = 0; customer < CUSTOMER_COUNT; customer++) {
      balanceKeys[customer] =
          StoreKeys.encodeDataKey(Key.of("_bench:{customer:" + customer + "}:b"));
    }
    Arrays.sort(balanceKeys, Arrays::compareUnsigned);
  }

  public static void main(String[] arguments) throws Exception {
    Path directory = Path.of(arguments[0]);
    try (StorageFixture fixture =
        new StorageFixture(
            directory.resolve("data"), directory, Integer.parseInt(arguments[1]), 1L << 30)) {
      StoreBenchmark benchmark = new StoreBenchmark(fixture);
      benchmark.measureWrites(Integer.parseInt(arguments[2]), Integer.parseInt(arguments[3]));
      benchmark.measureReads();
      assertThat(fixture.fatalErrors).isEmpty();
    }
  }

  private void measureWrites(int paymentCount, int rate) throws Exception {
    fixture.writeBatch(
        writer -> Stream.of(balanceKeys).forEach(key -> writer.put(key, new byte[BALANCE_BYTES])));
    fixture.awaitCallback(fixture.store::flush);
    Map<String, Long> startNanosByThread = readThreadNanos();
    long startBytes = readWrittenBytes();
    long startNanos = System.nanoTime();
    long maxWaitNanos = 0;
    for (int count = 0; count < paymentCount; count += PAYMENTS_PER_BATCH) {
      ByteBuffer entries = generateCheckpoint(count / PAYMENTS_PER_BATCH % SHARD_COUNT);
      LockSupport.parkNanos(startNanos + count * 1_000_000_000L / rate - System.nanoTime());
      long writeNanos = System.nanoTime();
      fixture.writeBatch(writer -> writeEntries(entries.duplicate(), writer));
      maxWaitNanos = Math.max(maxWaitNanos, System.nanoTime() - writeNanos);
    }
    fixture.awaitCallback(fixture.store::flush);
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    while (fixture.readGauge("probekv.store.compaction.pending") > 0) {
      Thread.sleep(100);
    }
    double totalMicros = 0;
    for (Map.Entry<String, Long> thread : readThreadNanos().entrySet()) {
      double micros =
          (thread.getValue() - startNanosByThread.getOrDefault(thread.getKey(), 0L))
              / 1e3
              / paymentCount;
      totalMicros += micros;
      System.out.print(micros < 0.005 ? "" : format("%s %.2f, ", thread.getKey(), micros));
    }
    System.out.println(
        format(
            "total %.2f us and %d bytes a payment; %.0f payments/s; longest write %d ms; %.0f MiB",
            totalMicros,
            (readWrittenBytes() - startBytes) / paymentCount,
            paymentCount / seconds,
            maxWaitNanos / 1_000_000,
            fixture.readGauge("probekv.store.size") / (1 << 20)));
  }

  /** A payment overwrites a balance, and adds a record with the same hash tag. */
  private ByteBuffer generateCheckpoint(int shard) {
    ByteBuffer entries = ByteBuffer.allocate(PAYMENTS_PER_BATCH * 256);
    byte[] value = new byte[RECORD_BYTES];
    int customerCount = CUSTOMER_COUNT / SHARD_COUNT;
    for (int i = 0; i < PAYMENTS_PER_BATCH; i++) {
      byte[] balanceKey = balanceKeys[shard * customerCount + random.nextInt(customerCount)];
      random.nextBytes(value);
      entries.put((byte) balanceKey.length).put((byte) BALANCE_BYTES);
      entries.put(balanceKey).put(value, 0, BALANCE_BYTES);
      byte[] recordKey = createRecordKey(balanceKey);
      entries.put((byte) recordKey.length).put((byte) RECORD_BYTES).put(recordKey).put(value);
    }
    return entries.flip();
  }

  private byte[] createRecordKey(byte[] balanceKey) {
    byte[] suffix = ("p:" + Long.toHexString(recordNumber++)).getBytes(StandardCharsets.UTF_8);
    return ByteBuffer.allocate(balanceKey.length - 1 + suffix.length)
        .put(balanceKey, 0, balanceKey.length - 1)
        .put(suffix)
        .array();
  }

  private static void writeEntries(ByteBuffer entries, StoreWriter writer) {
    while (entries.hasRemaining()) {
      int keyLength = Byte.toUnsignedInt(entries.get());
      int valueLength = Byte.toUnsignedInt(entries.get());
      int offset = entries.arrayOffset() + entries.position();
      writer.put(
          entries.array(), offset, keyLength, entries.array(), offset + keyLength, valueLength);
      entries.position(entries.position() + keyLength + valueLength);
    }
  }

  private void measureReads() {
    int[] passedCount = {0};
    for (int round = 0; round < 2; round++) {
      passedCount[0] = 0;
      double getMicros =
          measureMicros(i -> assertThat(fixture.store.get(balanceKeys[i])).isNotNull());
      double scanMicros = measureMicros(this::scanSlot);
      double absentMicros =
          measureMicros(
              i ->
                  passedCount[0] +=
                      fixture.store.mayContain(createRecordKey(balanceKeys[i])) ? 1 : 0);
      System.out.println(
          format(
              "us: get %.1f, scan of 10 keys %.1f, absent key %.2f; %.2f%% of absent keys pass",
              getMicros, scanMicros, absentMicros, 100.0 * passedCount[0] / READ_COUNT));
    }
  }

  private void scanSlot(int customer) {
    int slot = StoreKeys.decodeSlot(balanceKeys[customer], 0);
    int[] keyCount = {0};
    try (StoreView view = fixture.store.openView()) {
      view.scan(StoreKeys.getDataRange(slot, slot + 1), (key, value) -> ++keyCount[0] < 10);
    }
  }

  private double measureMicros(IntConsumer readCustomer) {
    long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    random.ints(READ_COUNT, 0, CUSTOMER_COUNT).forEach(readCustomer);
    return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos)
        / 1e3
        / READ_COUNT;
  }

  /** Returns the CPU time of the store's threads, by their names. */
  private static Map<String, Long> readThreadNanos() throws IOException {
    Map<String, Long> nanosByName = new TreeMap<>();
    try (Stream<Path> tasks = Files.list(Path.of("/proc/self/task"))) {
      for (Path task : tasks.toList()) {
        String name = Files.readString(task.resolve("comm")).strip();
        if (name.startsWith("probekv-") || name.startsWith("rocksdb:")) {
          String statistics = Files.readString(task.resolve("schedstat"));
          nanosByName.merge(
              name, Long.parseLong(statistics.substring(0, statistics.indexOf(' '))), Long::sum);
        }
      }
    }
    return nanosByName;
  }

  private static long readWrittenBytes() throws IOException {
    return Long.parseLong(
        Files.readAllLines(Path.of("/proc/self/io")).get(1).substring("wchar: ".length()));
  }

  private static String format(String pattern, Object... values) {
    return String.format(Locale.ROOT, pattern, values);
  }
}
