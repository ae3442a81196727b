package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.cluster.ShardSize;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardSizeMonitorTest {
  private static final int KEY_BYTES = StoreKeys.DATA_HEADER_BYTES + Integer.BYTES;
  private static final int VALUE_BYTES = 100;

  @TempDir Path directory;
  private RocksOptions options;
  private RocksDatabase database;

  @BeforeEach
  void openDatabase() throws IOException {
    RocksDatabase.loadLibrary();
    options = new RocksOptions(256 << 20);
    database = new RocksDatabase(directory, options, Throwable::printStackTrace);
  }

  @AfterEach
  void closeDatabase() {
    database.close();
    options.close();
  }

  @Test
  void countsASmallShardExactlyAfterOverwritesAndDeletes() {
    for (int slot = 1; slot <= 3; slot++) {
      putKeys(slot, 1000, VALUE_BYTES);
    }
    database.flushBatches();
    putKeys(2, 1000, VALUE_BYTES);
    deleteKeys(2, 300);

    assertThat(measureSlot(2))
        .isEqualTo(new ShardSize(700, 700 * (KEY_BYTES + VALUE_BYTES), false));
    assertThat(measureSlot(4)).isEqualTo(new ShardSize(0, 0, false));
  }

  @Test
  void countsAStripedCounterOnceAndAMergedStripeNever() {
    Key key = Key.of("counter");
    EpochSums sums = EpochSums.of(1, 0, 5);
    List<Write> writes =
        List.of(
            new StripedCounter(-1, 1, sums).toWrite(key),
            new StripeValue(2, false, sums).toWrite(key),
            new StripeValue(0, true, sums).toWrite(key),
            new Write.Put(key, new byte[18], 0),
            new Write.Put(key, new byte[0], 0));
    writeBatch(
        writer -> {
          for (int index = 0; index < writes.size(); index++) {
            Write.Put put = (Write.Put) writes.get(index);
            writer.put(
                encodeKey(1, index),
                StoredValues.encodeValue(put.value(), StoredValues.NO_EXPIRY, put.kind()));
          }
        });

    assertThat(measureSlot(1).keyCount()).isEqualTo(3);
  }

  @Test
  void estimatesLargeShardsThatShareAFileAfterARestart() throws IOException {
    putKeys(1, 30_000, VALUE_BYTES);
    putKeys(2, 120_000, VALUE_BYTES);
    database.flushBatches();
    closeDatabase();
    openDatabase();

    assertThat(measureSlot(1).keyCount()).isCloseTo(30_000, withinPercentage(2));
    ShardSize size = measureSlot(2);
    assertThat(size.isEstimated()).isTrue();
    assertThat(size.keyCount()).isCloseTo(120_000, withinPercentage(2));
    assertThat(size.sizeBytes())
        .isCloseTo(120_000 * (KEY_BYTES + VALUE_BYTES), withinPercentage(10));
  }

  @Test
  void subtractsDeletedKeysFromAnEstimate() {
    putKeys(1, 150_000, VALUE_BYTES);
    database.flushBatches();
    deleteKeys(1, 30_000);
    database.flushBatches();

    assertThat(measureSlot(1).keyCount()).isCloseTo(120_000, withinPercentage(2));
  }

  @Test
  void stopsACountAtEachLimitAndMarksItAsAnEstimate() {
    putKeys(1, 3 * ShardSizeMonitor.MAX_COUNTED_KEYS, VALUE_BYTES);
    putKeys(2, 10, (int) ShardSizeMonitor.MAX_COUNTED_BYTES / 4);
    putKeys(3, 60_000, 1);
    deleteKeys(3, 59_999);

    assertThat(measureSlot(1).keyCount()).isEqualTo(ShardSizeMonitor.MAX_COUNTED_KEYS);
    assertThat(measureSlot(2).keyCount()).isEqualTo(4);
    for (int slot = 1; slot <= 3; slot++) {
      assertThat(measureSlot(slot).isEstimated()).as("slot %d", slot).isTrue();
    }
  }

  private ShardSize measureSlot(int slot) {
    try (ShardSizeMonitor monitor = new ShardSizeMonitor(database, Throwable::printStackTrace)) {
      return monitor.measureShard(
          StoreKeys.getDataRange(slot, slot + 1), null, database.getFileSet().listTableFiles());
    }
  }

  private void putKeys(int slot, int keyCount, int valueBytes) {
    writeBatch(
        writer -> {
          for (int index = 0; index < keyCount; index++) {
            writer.put(encodeKey(slot, index), new byte[valueBytes]);
          }
        });
  }

  private void deleteKeys(int slot, int keyCount) {
    writeBatch(
        writer -> {
          for (int index = 0; index < keyCount; index++) {
            writer.delete(encodeKey(slot, index));
          }
        });
  }

  private void writeBatch(StoreBatch batch) {
    WriteBatchEncoder encoder = database.createEncoder(() -> {});
    assertThat(database.writeBatch(encoder.encodeBatch(batch))).isTrue();
  }

  private static byte[] encodeKey(int slot, int index) {
    return StoreKeys.encodeDataKey(slot, ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }
}
