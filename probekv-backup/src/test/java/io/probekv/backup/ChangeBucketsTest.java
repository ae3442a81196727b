package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ChangeBucketsTest {
  private static final int CHANGE_COUNT = 8192;
  private static final int VALUE_BYTES = 8192;

  @Test
  void changesOfOneHashTagAreDividedIntoOrderedPartsOfOnePassEach(@TempDir Path directory)
      throws IOException {
    int slot = Key.of("{tag}").getSlot();
    Random random = new Random(1);
    List<Key> keys = new ArrayList<>();
    try (ChangeBuckets buckets = new ChangeBuckets(0, 8 << 20, directory)) {
      for (int timestamp = 0; timestamp < CHANGE_COUNT; timestamp++) {
        Key key = Key.of("{tag}" + random.nextInt(CHANGE_COUNT / 2));
        buckets.addChange(
            new ChangeBuckets.Change(timestamp, new Write.Put(key, new byte[VALUE_BYTES], 0)));
      }
      buckets.divideLargeBuckets();

      for (int partIndex = 0; partIndex < buckets.countParts(slot); partIndex++) {
        List<ChangeBuckets.Change> changes = new ArrayList<>();
        buckets.readPart(slot, partIndex, changes::add);
        assertThat(changes.size() * VALUE_BYTES).isLessThan(16 << 20);
        assertThat(changes.stream().map(ChangeBuckets.Change::timestamp)).isSorted();
        List<Key> partKeys = changes.stream().map(change -> change.write().key()).sorted().toList();
        assertThat(keys).doesNotContain(partKeys.get(0));
        keys.addAll(partKeys);
      }
    }
    assertThat(keys).hasSize(CHANGE_COUNT).isSorted();
    assertThat(directory).isEmptyDirectory();
  }
}
