package io.probekv.protocol.peer;

import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Fixed;
import java.util.ArrayList;
import java.util.List;

/**
 * A lock that a client has requested, but for which its transaction is not queued yet.
 *
 * @param delta with {@code floor}, the add of an intent in {@code ADD} mode
 */
public record LockIntent(Key key, LockMode mode, long delta, long floor) {
  public LockIntent(Key key, LockMode mode) {
    this(key, mode, 0, 0);
  }

  public static List<LockIntent> createForKeys(List<Key> keys, LockMode mode) {
    // No stream: a transaction can have 100,000 reads, and each calls this at every renewal.
    List<LockIntent> intents = new ArrayList<>(keys.size());
    for (int i = 0; i < keys.size(); i++) {
      intents.add(new LockIntent(keys.get(i), mode));
    }
    return intents;
  }

  /**
   * The intents of one transaction on one shard. They replace earlier ones with the same {@code
   * waitId}, and expire after {@code ttlMs}.
   */
  public record Announcement(
      TxnId txnId,
      @Fixed long age,
      String label,
      int waitId,
      int ttlMs,
      List<LockIntent> intents) {}
}
