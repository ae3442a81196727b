package io.probekv.core.flow;

import io.probekv.protocol.Key;
import java.util.HashMap;
import java.util.Map;

/**
 * The keys of one shard whose readers keep deadlocking by upgrading their shared locks. Only on
 * these does a reader need a permit, so a key that is mostly read is never limited.
 *
 * <p>A key is added when its weighted upgrade deadlocks exceed its reads. Permits then prevent the
 * deadlocks, so it stays for as long as upgrades of any outcome do.
 */
public final class UpgradeDeadlockKeys {
  /** An upgrade counts as this many reads. */
  private static final int UPGRADE_WEIGHT = 8;

  private static final int START_SCORE = 8 * UPGRADE_WEIGHT;
  private static final int MAX_SCORE = 2 * START_SCORE;

  private static final class KeyState {
    int score;
    boolean isLimited;
    long lastUpgradeMs;
  }

  private final Map<Key, KeyState> statesByKey = new HashMap<>();
  private long keyBytes;

  public boolean containsKey(Key key) {
    KeyState state = statesByKey.get(key);
    return state != null && state.isLimited;
  }

  public void recordRead(Key key) {
    KeyState state = statesByKey.get(key);
    if (state != null && --state.score == 0) {
      statesByKey.remove(key);
      keyBytes -= key.getBytes().length;
    }
  }

  /** {@code isDeadlocked} tells whether another reader of {@code key} already waits to upgrade. */
  public void recordUpgrade(Key key, boolean isDeadlocked, long nowMs) {
    if (isDeadlocked
        && CongestedKeys.hasRoom(statesByKey.size(), keyBytes)
        && !statesByKey.containsKey(key)) {
      statesByKey.put(key, new KeyState());
      keyBytes += key.getBytes().length;
    }
    KeyState state = statesByKey.get(key);
    if (state != null && (isDeadlocked || state.isLimited)) {
      state.score = Math.min(MAX_SCORE, state.score + UPGRADE_WEIGHT);
      state.isLimited |= state.score >= START_SCORE;
      state.lastUpgradeMs = nowMs;
    }
  }

  public void removeExpiredKeys(long nowMs) {
    if (statesByKey
        .values()
        .removeIf(state -> nowMs - state.lastUpgradeMs >= CongestedKeys.TTL_MS)) {
      keyBytes = CongestedKeys.sumKeyBytes(statesByKey.keySet());
    }
  }
}
