package io.probekv.server.storage;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Key;
import java.nio.file.Path;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyFilterTest {
  private static final int KEY_COUNT = 20_000;

  @Test
  void containsEveryAddedKeyAndFewOthers() {
    KeyFilter filter = new KeyFilter(2 * KEY_COUNT);
    IntStream.range(0, KEY_COUNT)
        .mapToObj(KeyFilterTest::createKey)
        .forEach(key -> filter.addKey(key, 0, key.length));
    assertThat(IntStream.range(0, KEY_COUNT))
        .allMatch(index -> filter.mayContain(createKey(index)));
    assertThat(
            IntStream.range(-KEY_COUNT, 0)
                .filter(index -> filter.mayContain(createKey(index)))
                .count())
        .isLessThan(KEY_COUNT / 100);
  }

  @Test
  void adderAddsFullAndPartialGroups() {
    KeyFilter filter = new KeyFilter(2 * KEY_COUNT);
    KeyFilter.Adder adder = filter.new Adder();
    int keyCount = 1001;
    IntStream.range(0, keyCount)
        .mapToObj(KeyFilterTest::createKey)
        .forEach(key -> adder.addKey(key, 0, key.length));
    adder.flushKeys();
    assertThat(IntStream.range(0, keyCount)).allMatch(index -> filter.mayContain(createKey(index)));
  }

  @Test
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
    }
  }

  private static byte[] createKey(int index) {
    return StoreKeys.encodeDataKey(Key.of("key" + index));
  }
}
