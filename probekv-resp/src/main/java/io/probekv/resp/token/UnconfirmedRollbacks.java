package io.probekv.resp.token;

import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The rollbacks that one loop has forwarded, and whose receipt the owners have not confirmed. They
 * outlive their connections. Dropping one is safe, because no reply has reported its effect.
 */
final class UnconfirmedRollbacks {
  /** About 2 MiB. */
  private static final int MAX_COUNT = 4_096;

  /** An owner ignores the commands of other users. */
  private record UserToken(String user, TxnToken token) {
    UserToken(TokenMessage.Request request) {
      this(request.user(), request.token());
    }
  }

  private record Entry(TokenMessage.Request rollback, long addedAtTick) {}

  private final Map<UserToken, TokenMessage.Request> rollbacksByToken = new HashMap<>();

  /** The oldest entry is first. */
  private final Map<Long, Entry> entriesByCallId = new LinkedHashMap<>();

  /** Adds {@code rollback}, unless its transaction has one. */
  void addRollback(TokenMessage.Request rollback, long tickCount) {
    if (rollbacksByToken.putIfAbsent(new UserToken(rollback), rollback) == null) {
      entriesByCallId.put(rollback.callId(), new Entry(rollback, tickCount));
      if (entriesByCallId.size() > MAX_COUNT) {
        removeRollback(getOldestEntry().rollback().callId());
      }
    }
  }

  /** Returns the rollback of the transaction of {@code request}, or null. */
  TokenMessage.@Nullable Request findRollback(TokenMessage.Request request) {
    return rollbacksByToken.isEmpty() ? null : rollbacksByToken.get(new UserToken(request));
  }

  /** Removes and returns the rollback with {@code callId}, or returns null. */
  TokenMessage.@Nullable Request removeRollback(long callId) {
    Entry entry = entriesByCallId.remove(callId);
    return entry == null ? null : rollbacksByToken.remove(new UserToken(entry.rollback()));
  }

  void removeAddedBefore(long tickCount) {
    while (!entriesByCallId.isEmpty() && getOldestEntry().addedAtTick() < tickCount) {
      removeRollback(getOldestEntry().rollback().callId());
    }
  }

  void forEach(Consumer<TokenMessage.Request> action) {
    entriesByCallId.values().forEach(entry -> action.accept(entry.rollback()));
  }

  private Entry getOldestEntry() {
    return entriesByCallId.values().iterator().next();
  }
}
