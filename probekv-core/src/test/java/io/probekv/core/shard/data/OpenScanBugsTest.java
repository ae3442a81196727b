package io.probekv.core.shard.data;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Expected failures: each test asserts the wrong result of an open bug, and fails once it is fixed.
 * The first row is the control, without the trigger.
 */
final class OpenScanBugsTest extends PrefixScanFixture {
  private static final int LARGE_SLOT_COUNT = 20;

  /** One seek in each partition would show that its only key is in the last slot. */
  @ParameterizedTest
  @CsvSource({"0, false", "8, true"})
  void prefixScanSeeksInEveryExpiryPartitionForEachLargeSlot(int partitionCount, boolean isSlow) {
    for (int tag = 0; tag < LARGE_SLOT_COUNT; tag++) {
      putKeys("other:{" + tag + "}", 1000);
    }
    List<Key> expectedKeys = putKeys("match:", 10);
    for (int index = 1; index <= partitionCount; index++) {
      byte[] storeKey = StoreKeys.encodeDataKey(Key.SLOT_COUNT - 1, new byte[] {(byte) index});
      StoreKeys.setPartition(storeKey, index);
      values.put(storeKey, StoredValues.encodeValue(new byte[1], 1_000_000, ValueKind.PLAIN));
      partitionMask |= 1 << index;
    }

    assertThat(scanPrefix("match:")).containsExactlyInAnyOrderElementsOf(expectedKeys);
    assertThat(seekCount > 4 * LARGE_SLOT_COUNT).as("%d seeks", seekCount).isEqualTo(isSlow);
  }
}
