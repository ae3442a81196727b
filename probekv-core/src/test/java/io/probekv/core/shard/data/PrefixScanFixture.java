package io.probekv.core.shard.data;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.expiry.PartitionedView;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Key;
import io.probekv.protocol.ScanBounds;
import io.probekv.protocol.ValueKind;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;

/** A store that counts the seeks and steps of a scan of a prefix without a hash tag. */
abstract class PrefixScanFixture {
  private static final byte[] VALUE =
      StoredValues.encodeValue(new byte[100], StoredValues.NO_EXPIRY, ValueKind.PLAIN);

  final NavigableMap<byte[], byte[]> values = new TreeMap<>(Arrays::compareUnsigned);
  int seekCount;
  int stepCount;
  int partitionMask;

  List<Key> putKeys(String prefix, int keyCount) {
    List<Key> keys = IntStream.range(0, keyCount).mapToObj(i -> Key.of(prefix + i)).toList();
    keys.forEach(key -> values.put(StoreKeys.encodeDataKey(key), VALUE));
    return keys;
  }

  List<Key> scanPrefix(String prefix) {
    PinnedSnapshot snapshot =
        new PinnedSnapshot(
            new PartitionedView(new CountingView(), partitionMask),
            new EarlierValues.InMemory(new TreeMap<>(Arrays::compareUnsigned)),
            ExpiryCutoff.INITIAL);
    List<Key> keys = new ArrayList<>();
    byte[] cursor = StoreKeys.encodeDataKey(0, new byte[0]);
    while (cursor != null) {
      PinnedSnapshot.Page page =
          snapshot.readPage(Key.of(prefix), ScanBounds.NONE, cursor, Key.SLOT_COUNT, 1000);
      page.entries().forEach(entry -> keys.add(entry.key()));
      cursor = page.nextCursor();
    }
    return keys;
  }

  private final class CountingView implements StoreView {
    @Override
    public byte[] get(byte[] key) {
      return values.get(key);
    }

    @Override
    public void scan(KeyRange range, boolean isReverse, BiPredicate<byte[], byte[]> visitor) {
      seekCount++;
      for (Map.Entry<byte[], byte[]> entry : values.subMap(range.start(), range.end()).entrySet()) {
        stepCount++;
        if (!visitor.test(entry.getKey(), entry.getValue())) {
          return;
        }
      }
    }

    @Override
    public void close() {}
  }
}
