package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.rocksdb.CompactionOptionsUniversal;
import org.rocksdb.CompactionStyle;
import org.rocksdb.CompressionType;
import org.rocksdb.VectorMemTableConfig;
import org.rocksdb.WriteBatch;

/**
 * Measures RocksDB's CPU time for the writes and reads of payments. Arguments: an empty directory,
 * a payment count, then changes to the production options, such as {@code lz4} or {@code
 * block=16384}.
 */
final class StoreBenchmark {
  private static final int SHARD_COUNT = 24;
  private static final int SLOTS_PER_SHARD = 2730;
  private static final int CUSTOMERS_PER_SHARD = 1_000_000 / SHARD_COUNT;
  private static final int PAYMENTS_PER_BATCH = 3000;
  private static final int READS_PER_BATCH = 50;
  private final SplittableRandom random = new SplittableRandom();
  private final RocksDatabase database;
  private final WriteBatchEncoder encoder;
  private long writeNanos;
  private long hitNanos;
  private long missNanos;

  private StoreBenchmark(RocksDatabase database) {
    this.database = database;
    encoder = database.createEncoder((key, offset, length) -> {});
  }

  public static void main(String[] arguments) throws Exception {
    RocksDatabase.loadLibrary();
    List<String> changes = List.of(arguments).subList(2, arguments.length);
    try (RocksOptions options = new RocksOptions(512 << 20)) {
      changes.forEach(change -> applyChange(options, change.split("=", 2)));
      try (RocksDatabase database =
          new RocksDatabase(Path.of(arguments[0]), options, error -> {})) {
        // A read of the vector memtable sorts a copy of it, so that variant only writes.
        String result =
            new StoreBenchmark(database)
                .runPayments(
                    Integer.parseInt(arguments[1]) / PAYMENTS_PER_BATCH,
                    !changes.contains("vector"));
        System.out.println(changes + " " + result);
      }
    }
  }

  private static void applyChange(RocksOptions options, String[] change) {
    int value = change.length == 2 ? Integer.parseInt(change[1]) : 0;
    switch (change[0]) {
      case "level" -> options.data.setCompactionStyle(CompactionStyle.LEVEL);
      case "universal" ->
          options
              .data
              .setCompactionStyle(CompactionStyle.UNIVERSAL)
              .setCompactionOptionsUniversal(
                  new CompactionOptionsUniversal().setMinMergeWidth(value).setSizeRatio(20));
      case "trigger" -> options.data.setLevel0FileNumCompactionTrigger(value);
      case "memtable" -> options.data.setWriteBufferSize((long) value << 20);
      case "vector" -> {
        options.database.setAllowConcurrentMemtableWrite(false);
        options.data.setMemTableConfig(new VectorMemTableConfig());
      }
      case "serial" -> options.database.setAllowConcurrentMemtableWrite(false);
      case "lz4" -> options.data.setCompressionType(CompressionType.LZ4_COMPRESSION);
      case "blob" -> options.data.setEnableBlobFiles(true).setMinBlobSize(value);
      case "mmap" -> {
        options.database.setAllowMmapReads(true);
        options.table.setNoBlockCache(true).setBlockCache(null);
      }
      case "block" -> options.table.setBlockSize(value);
      default -> throw new IllegalArgumentException("unknown change " + change[0]);
    }
    options.data.setTableFormatConfig(options.table);
  }

  private String runPayments(int batchCount, boolean withReads) throws InterruptedException {
    long startBackgroundNanos = readProcessNanos() - readThreadNanos();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      writeBatch(shard, IntStream.range(0, CUSTOMERS_PER_SHARD).toArray(), false);
    }
    writeNanos = 0;
    for (int batch = 0; batch < batchCount; batch++) {
      writeBatch(
          batch % SHARD_COUNT,
          random.ints(PAYMENTS_PER_BATCH, 0, CUSTOMERS_PER_SHARD).sorted().toArray(),
          true);
      if (withReads) {
        hitNanos += measureReads(":balance", true);
        missNanos += measureReads(":payment:absent", false);
      }
    }
    while (database.readProperty("rocksdb.num-running-compactions")
            + database.readProperty("rocksdb.num-running-flushes")
        > 0) {
      Thread.sleep(100);
    }
    double paymentThousands = batchCount * PAYMENTS_PER_BATCH * 1e3;
    double readThousands = batchCount * READS_PER_BATCH * 1e3;
    return String.format(
        Locale.ROOT,
        "us/payment: write %.2f background %.2f; us/get: hit %.2f miss %.2f; MiB: files %d readers %d",
        writeNanos / paymentThousands,
        (readProcessNanos() - readThreadNanos() - startBackgroundNanos) / paymentThousands,
        hitNanos / readThousands,
        missNanos / readThousands,
        database.readProperty("rocksdb.total-sst-files-size") >> 20,
        database.readProperty("rocksdb.estimate-table-readers-mem") >> 20);
  }

  private void writeBatch(int shard, int[] customers, boolean withRecords) {
    byte[] record = new byte[128];
    WriteBatch batch =
        encoder.encodeBatch(
            writer -> {
              for (int customer : customers) {
                random.nextBytes(record);
                writer.put(encodeKey(shard, customer, ":balance"), Arrays.copyOf(record, 8));
                if (withRecords) {
                  writer.put(
                      encodeKey(shard, customer, ":payment:" + random.nextLong(1L << 48)), record);
                }
              }
            });
    long startNanos = readThreadNanos();
    assertThat(database.writeBatch(batch)).isTrue();
    writeNanos += readThreadNanos() - startNanos;
  }

  private long measureReads(String suffix, boolean expectedPresent) {
    byte[][] keys = new byte[READS_PER_BATCH][];
    Arrays.setAll(
        keys,
        i -> encodeKey(random.nextInt(SHARD_COUNT), random.nextInt(CUSTOMERS_PER_SHARD), suffix));
    long startNanos = readThreadNanos();
    for (byte[] key : keys) {
      if ((database.get(key) != null) != expectedPresent) {
        throw new AssertionError("wrong result for a key ending in " + suffix);
      }
    }
    return readThreadNanos() - startNanos;
  }

  private static byte[] encodeKey(int shard, int customer, String suffix) {
    int slot = shard * SLOTS_PER_SHARD + customer * SLOTS_PER_SHARD / CUSTOMERS_PER_SHARD;
    return StoreKeys.encodeDataKey(
        slot,
        ("{customer:" + (100_000 + customer) + "}" + suffix).getBytes(StandardCharsets.UTF_8));
  }

  private static long readThreadNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }

  private static long readProcessNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
  }
}
