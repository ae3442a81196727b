package io.probekv.client;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The keys that {@code runIdempotent} has locked together with its record, and their values. The
 * first of each list is the record's.
 */
record InitialLocks(List<Key> keys, List<byte @Nullable []> values) {
  /** Bounds the linear searches of {@link #findReply}. */
  static final int MAX_KEY_COUNT = 64;

  static List<Key> listKeys(Key recordKey, List<Key> initialKeys) {
    List<Key> keys = new ArrayList<>(1 + initialKeys.size());
    keys.add(recordKey);
    keys.addAll(initialKeys);
    return keys;
  }

  /** Returns the reply to a read of {@code readKeys}, or null unless all of them are locked. */
  @Nullable Reply findReply(List<Key> readKeys) {
    byte[][] readValues = new byte[readKeys.size()][];
    for (int i = 0; i < readValues.length; i++) {
      int index = keys.indexOf(readKeys.get(i));
      if (index < 0) {
        return null;
      }
      // The function may modify the array, and read the key again.
      byte[] value = values.get(index);
      readValues[i] = value == null ? null : value.clone();
    }
    return new TxnReply.Values(Arrays.asList(readValues), 0);
  }
}
