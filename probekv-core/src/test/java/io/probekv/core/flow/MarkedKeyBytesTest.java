package io.probekv.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The keys that a shard marks for admission take at most 512 KiB in each table. */
final class MarkedKeyBytesTest {
  @ParameterizedTest
  @CsvSource({"256, 2048", "4096, 128"})
  void congestedKeysAreBoundedInBytes(int keyBytes, int expectedCount) {
    CongestedKeys table = new CongestedKeys();
    for (int round = 0; round < 2; round++) {
      long nowMs = round * CongestedKeys.TTL_MS;
      List<Key> keys = createKeys(keyBytes, round);
      table.removeExpiredKeys(nowMs);
      keys.forEach(key -> table.markKey(key, true, nowMs));

      assertThat(keys.stream().filter(table::containsKey).count()).isEqualTo(expectedCount);
    }
  }

  @ParameterizedTest
  @CsvSource({"256, 2048", "4096, 128"})
  void upgradedKeysAreBoundedInBytes(int keyBytes, int expectedCount) {
    UpgradeDeadlockKeys table = new UpgradeDeadlockKeys();
    for (int round = 0; round < 2; round++) {
      long nowMs = round * CongestedKeys.TTL_MS;
      List<Key> keys = createKeys(keyBytes, round);
      table.removeExpiredKeys(nowMs);
      for (int deadlockCount = 0; deadlockCount < 8; deadlockCount++) {
        keys.forEach(key -> table.recordUpgrade(key, true, nowMs));
      }

      assertThat(keys.stream().filter(table::containsKey).count()).isEqualTo(expectedCount);
    }
  }

  private static List<Key> createKeys(int keyBytes, int round) {
    return IntStream.range(3000 * round, 3000 * (round + 1))
        .mapToObj(index -> Key.of(("%0" + keyBytes + "d").formatted(index)))
        .toList();
  }
}
