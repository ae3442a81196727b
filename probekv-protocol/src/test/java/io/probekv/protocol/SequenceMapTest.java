package io.probekv.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SequenceMapTest {
  /** Entries outlive the ring, keys jump and arrive late, and the ring grows to its limit. */
  @ParameterizedTest
  @ValueSource(ints = {3, 200, 20_000})
  void agreesWithASortedMap(int maxSize) {
    SplittableRandom random = new SplittableRandom(maxSize);
    SequenceMap<String> map = new SequenceMap<>();
    TreeMap<Long, String> expected = new TreeMap<>();
    long nextKey = 0;
    for (int step = 0; step < 100_000; step++) {
      nextKey += random.nextInt(20_000) == 0 ? 1L << 48 : random.nextInt(3);
      long key = nextKey - random.nextInt(2 * maxSize);
      if (expected.size() < maxSize && !expected.containsKey(key)) {
        map.add(key, "value " + step);
        expected.put(key, "value " + step);
      } else {
        key = random.nextInt(4) == 0 ? expected.firstKey() : key;
        assertThat(map.remove(key)).isEqualTo(expected.remove(key));
      }
      long queriedKey = nextKey - random.nextInt(4 * maxSize);
      assertThat(map.get(queriedKey)).isEqualTo(expected.get(queriedKey));
      assertThat(map.size()).isEqualTo(expected.size());
      if (step % 5_000 == 0) {
        assertThat(map.listValues()).isEqualTo(List.copyOf(expected.values()));
        assertThat(map.listValuesBelow(queriedKey))
            .isEqualTo(List.copyOf(expected.headMap(queriedKey).values()));
      }
    }
  }
}
