package io.probekv.core.shard.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A scan of a prefix without a hash tag chooses between steps and seeks. */
final class PinnedSnapshotTest extends PrefixScanFixture {

  @Test
  void stepsOverSmallSlots() {
    putKeys("other:", 100_000);
    List<Key> expectedKeys = putKeys("match:", 100);

    assertThat(scanPrefix("match:")).containsExactlyInAnyOrderElementsOf(expectedKeys);
    assertThat(seekCount).isLessThan(10);
  }

  @Test
  void seeksPastBothEndsOfALargeSlot() {
    putKeys("before:{tag}", 50_000);
    putKeys("other:{tag}", 50_000);
    List<Key> expectedKeys = new ArrayList<>(putKeys("match:{tag}", 100));
    expectedKeys.addAll(putKeys("match:", 100));

    assertThat(scanPrefix("match:")).containsExactlyInAnyOrderElementsOf(expectedKeys);
    assertThat(stepCount).isLessThan(1000);
  }
}
