package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreWriter;
import io.probekv.protocol.Key;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyFilterTest {
  private static final int KEY_COUNT = 20_000;

  @ParameterizedTest
  @ValueSource(ints = {1001, KEY_COUNT, 100 * KEY_COUNT})
  void containsEveryAddedKeyAndFewOthersAsItGrows(int keyCount) {
    KeyFilter filter = createFilter(16 << 20, keyCount);

    assertThat(countPassingKeys(filter, 0, keyCount)).isEqualTo(keyCount);
    assertThat(countPassingKeys(filter, -KEY_COUNT, 0)).isLessThan(KEY_COUNT / 100);
  }

  @Test
  void staysWithinItsMemoryAndLosesNoKey() {
    KeyFilter filter = createFilter(1 << 20, 50 * KEY_COUNT);

    assertThat(countPassingKeys(filter, 0, 50 * KEY_COUNT)).isEqualTo(50 * KEY_COUNT);
    assertThat(filter.getAllocatedBytes()).isLessThanOrEqualTo(1 << 20);
  }

  @Test
  void sectionRulesOutKeysDuringItsRebuild() {
    KeyFilter filter = createFilter(16 << 20, KEY_COUNT);
    IntStream.range(0, KeyFilter.SECTION_COUNT).forEach(index -> filter.startRebuild(index, 1));
    addKeys(filter, KEY_COUNT, 2 * KEY_COUNT);

    assertThat(countPassingKeys(filter, 0, 2 * KEY_COUNT)).isEqualTo(2 * KEY_COUNT);
    assertThat(countPassingKeys(filter, -KEY_COUNT, 0)).isLessThan(KEY_COUNT / 100);

    IntStream.range(0, KeyFilter.SECTION_COUNT).forEach(filter::completeRebuild);
    assertThat(countPassingKeys(filter, KEY_COUNT, 2 * KEY_COUNT)).isEqualTo(KEY_COUNT);
    assertThat(countPassingKeys(filter, 0, KEY_COUNT)).isLessThan(KEY_COUNT / 100);
  }

  @Test
  void keyIsAbsentFromOtherPartitions() {
    KeyFilter filter = createFilter(16 << 20, KEY_COUNT);

    assertThat(
            IntStream.range(0, KEY_COUNT)
                .mapToObj(KeyFilterTest::createKey)
                .peek(key -> key[0]++)
                .filter(key -> filter.mayContain(key, 0, key.length))
                .count())
        .isLessThan(KEY_COUNT / 100);
  }

  @Test
  @Timeout(120)
  void storeForgetsDeletedKeysAndKeepsTheOthers(@TempDir Path directory) throws Exception {
    try (StorageFixture fixture = new StorageFixture(directory.resolve("data"), directory)) {
      fixture.writeBatch(writer -> putSlotKeys(writer, 0, 100));
      // Each batch replaces the previous one's keys, as expiry would. The keys descend, because the
      // rebuild's scan would never end behind a faster writer of ascending keys.
      int maxIndex = Integer.MAX_VALUE;
      for (int end = maxIndex;
          end == maxIndex || countPassingSlotKeys(fixture, maxIndex - 1000, maxIndex) > 10;
          end -= KEY_COUNT) {
        int endIndex = end;
        fixture.writeBatch(
            writer -> {
              writer.deleteRange(
                  new KeyRange(
                      createSlotKey(Math.min(endIndex, maxIndex - 1)), createSlotKey(maxIndex)));
              putSlotKeys(writer, endIndex - KEY_COUNT, endIndex);
            });
        assertThat(countPassingSlotKeys(fixture, 0, 100)).isEqualTo(100);
        assertThat(countPassingSlotKeys(fixture, end - KEY_COUNT, end)).isEqualTo(KEY_COUNT);
      }
      assertThat(countPassingSlotKeys(fixture, 0, 100)).isEqualTo(100);
    }
  }

  private static void putSlotKeys(StoreWriter writer, int firstIndex, int endIndex) {
    for (int index = firstIndex; index < endIndex; index++) {
      writer.put(createSlotKey(index), new byte[1]);
    }
  }

  private static long countPassingSlotKeys(StorageFixture fixture, int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex)
        .filter(index -> fixture.store.mayContain(createSlotKey(index)))
        .count();
  }

  private static byte[] createSlotKey(int index) {
    return StoreKeys.encodeDataKey(7, ByteBuffer.allocate(Integer.BYTES).putInt(index).array());
  }

  private static KeyFilter createFilter(long maxBytes, int keyCount) {
    KeyFilter filter = new KeyFilter(maxBytes);
    addKeys(filter, 0, keyCount);
    IntStream.range(0, KeyFilter.SECTION_COUNT).forEach(filter::completeRebuild);
    return filter;
  }

  private static void addKeys(KeyFilter filter, int firstIndex, int endIndex) {
    KeyFilter.Adder adder = filter.new Adder();
    IntStream.range(firstIndex, endIndex)
        .mapToObj(KeyFilterTest::createKey)
        .forEach(key -> adder.addKey(key, 0, key.length));
    adder.flushKeys();
  }

  private static long countPassingKeys(KeyFilter filter, int firstIndex, int endIndex) {
    return IntStream.range(firstIndex, endIndex)
        .mapToObj(KeyFilterTest::createKey)
        .filter(key -> filter.mayContain(key, 0, key.length))
        .count();
  }

  @Test
  @Timeout(120)
  void restartedStoreFindsEveryKeyDuringAndAfterTheScan(@TempDir Path directory) throws Exception {
    try (StorageFixture fixture = new StorageFixture(directory.resolve("data"), directory)) {
      fixture.awaitCallback(
          onWritten ->
              fixture.store.write(
                  writer ->
                      IntStream.range(0, KEY_COUNT)
                          .forEach(index -> writer.put(createKey(index), new byte[1])),
                  onWritten));
      fixture.awaitCallback(fixture.store::flush);
    }
    try (StorageFixture fixture = new StorageFixture(directory.resolve("data"), directory)) {
      for (int round = 0; round < 20; round++) {
        assertThat(IntStream.range(0, KEY_COUNT))
            .allMatch(index -> fixture.store.get(createKey(index)) != null);
      }
      while (IntStream.range(-KEY_COUNT, 0)
              .filter(i -> fixture.store.mayContain(createKey(i)))
              .count()
          > KEY_COUNT / 100) {
        Thread.sleep(10);
      }
      assertThat(IntStream.range(0, KEY_COUNT))
          .allMatch(i -> fixture.store.mayContain(createKey(i)));
    }
  }

  private static byte[] createKey(int index) {
    return StoreKeys.encodeDataKey(Key.of("key" + index));
  }
}
