package io.probekv.core.shard.locking;

import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.storage.StoredValues;
import io.probekv.protocol.Condition;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates the conditions of a prepare whose locks are all granted. It can do so in steps, because
 * their values need not fit in the cache together.
 */
public final class ConditionChecker {
  private static final int MIN_LOAD_KEY_COUNT = 8;

  private final ShardMessage.Prepare request;
  private final List<Condition> conditions;

  /** The conditions before this index are true. */
  private int nextIndex;

  private boolean hasLoadedKeys;

  ConditionChecker(ShardMessage.Prepare request) {
    this.request = request;
    conditions = request.conditions();
  }

  /**
   * Passes the true conditions on cached keys, and returns the keys to load before the next call.
   * None means that {@link #findViolation} needs no disk.
   */
  List<Key> checkCachedKeys(LeaderContext context) {
    for (int startIndex = nextIndex; nextIndex < conditions.size(); nextIndex++) {
      Condition condition = conditions.get(nextIndex);
      // A load can evict its own first key. One blocking read then ensures progress.
      if (!(hasLoadedKeys && nextIndex == startIndex)
          && !context.state.getData().isCached(condition.key())) {
        hasLoadedKeys = true;
        return conditions.subList(nextIndex, conditions.size()).stream()
            .limit(Math.max(MIN_LOAD_KEY_COUNT, 2L * (nextIndex - startIndex)))
            .map(Condition::key)
            .toList();
      }
      if (evaluateCondition(context, condition) != null) {
        break;
      }
    }
    return List.of();
  }

  /** Returns why the first false condition is false, or null. */
  public @Nullable String findViolation(LeaderContext context) {
    for (; nextIndex < conditions.size(); nextIndex++) {
      String violation = evaluateCondition(context, conditions.get(nextIndex));
      if (violation != null) {
        return violation;
      }
    }
    return null;
  }

  private @Nullable String evaluateCondition(LeaderContext context, Condition condition) {
    // A longer value exists, and is neither equal nor a counter. Copying all of it for each
    // condition would let a small request block the loop for seconds.
    int prefixBytes = condition.getSizeBytes() + IdempotencyRecord.Header.MAX_BYTES;
    byte[] stored = context.expiry.readLocked(request.txnId(), condition.key(), prefixBytes);
    return condition.findViolation(StoredValues.decodeValue(stored), StoredValues.getKind(stored));
  }
}
