package io.probekv.core.collection;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HashIndexTest {
  private record Entry(int hash, int id) {}

  /** Few hashes make long clusters, which wrap around the end of the array. */
  @ParameterizedTest
  @ValueSource(ints = {100, 100_000})
  void findsExactlyTheIdsOfEachHashWhileItGrowsAndShrinks(int hashCount) {
    SplittableRandom random = new SplittableRandom(hashCount);
    HashIndex index = new HashIndex();
    List<Entry> entries = new ArrayList<>();
    Map<Integer, Set<Integer>> expected = new HashMap<>();
    for (int id = 1; id <= 30_000; id++) {
      boolean isGrowing = id % 10_000 < 4000;
      Entry entry;
      if (entries.isEmpty() || random.nextInt(10) < (isGrowing ? 8 : 2)) {
        entry = new Entry(random.nextInt(hashCount) - hashCount / 2, id);
        entries.add(entry);
        index.addEntry(entry.hash(), id);
        expected.computeIfAbsent(entry.hash(), unused -> new HashSet<>()).add(id);
      } else {
        entry = entries.remove(random.nextInt(entries.size()));
        index.removeEntry(entry.hash(), entry.id());
        expected.get(entry.hash()).remove(entry.id());
      }
      index.trimEntries();
      assertThat(index.size()).isEqualTo(entries.size());
      assertThat(findIds(index, entry.hash())).isEqualTo(expected.get(entry.hash()));
    }
    expected.forEach((hash, ids) -> assertThat(findIds(index, hash)).isEqualTo(ids));
  }

  @Test
  void removalOfAMissingEntryThrows() {
    HashIndex index = new HashIndex();
    index.addEntry(7, 1);
    assertThatIllegalArgumentException().isThrownBy(() -> index.removeEntry(7, 2));
  }

  private static Set<Integer> findIds(HashIndex index, int hash) {
    Set<Integer> ids = new HashSet<>();
    for (int i = index.findFirst(hash); i >= 0; i = index.findNext(hash, i)) {
      assertThat(ids.add(index.getId(i))).isTrue();
    }
    return ids;
  }
}
