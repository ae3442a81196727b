package io.probekv.core.collection;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FilteredKeyMapTest {
  @Test
  void behavesLikeLinkedHashMapAcrossFilterRebuilds() {
    SplittableRandom random = new SplittableRandom(1);
    Map<Key, Integer> actual = new FilteredKeyMap<>();
    Map<Key, Integer> expected = new LinkedHashMap<>();
    for (int step = 1; step <= 30_000; step++) {
      Key key = Key.of("key" + random.nextInt(1000)).getStripe(random.nextInt(2));
      switch (random.nextInt(4)) {
        case 0 -> assertThat(actual.put(key, step)).isEqualTo(expected.put(key, step));
        case 1 -> assertThat(actual.remove(key)).isEqualTo(expected.remove(key));
        case 2 ->
            assertThat(actual.merge(key, 1, Integer::sum))
                .isEqualTo(expected.merge(key, 1, Integer::sum));
        default -> assertThat(actual.containsKey(key)).isEqualTo(expected.containsKey(key));
      }
      if (step % 1000 == 0) {
        actual.values().removeIf(value -> value % 3 != 0);
        expected.values().removeIf(value -> value % 3 != 0);
        assertThat(List.copyOf(actual.entrySet())).isEqualTo(List.copyOf(expected.entrySet()));
      }
    }
  }
}
