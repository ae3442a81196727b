package io.probekv.bench.history;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The attempts on one key space. Strict serializability composes over disjoint key spaces, so a
 * long run is checked as many histories of bounded size. Not thread-safe.
 */
public final class History {
  private final KeySpace keySpace;
  private final List<Attempt> attempts = new ArrayList<>();

  public History(KeySpace keySpace) {
    this.keySpace = keySpace;
  }

  public KeySpace getKeySpace() {
    return keySpace;
  }

  /** Returns the attempts in the order of their ids, which start at 1. */
  public List<Attempt> getAttempts() {
    return Collections.unmodifiableList(attempts);
  }

  public int getNextId() {
    return attempts.size() + 1;
  }

  public Attempt startAttempt(TransactionPlan plan, long nowMicros) {
    return startAttempt(plan, null, nowMicros);
  }

  /** Starts an attempt that uses the idempotency key of {@code keyOwner}. */
  Attempt startAttempt(TransactionPlan plan, @Nullable Attempt keyOwner, long nowMicros) {
    Attempt attempt = new Attempt(getNextId(), plan, keySpace, keyOwner, nowMicros);
    attempts.add(attempt);
    return attempt;
  }

  /** Starts a transaction that locks and reads every key. It also fails if a lock has leaked. */
  public Attempt startFinalRead(long nowMicros) {
    return startAttempt(
        new TransactionPlan(
            TransactionPlan.Kind.LOCKING,
            List.of(new TransactionPlan.ReadKeys(true, collectKeys())),
            List.of()),
        nowMicros);
  }

  /** Returns the value that the newest acknowledged appender wrote to {@code list}, or null. */
  byte @Nullable [] findAcknowledgedValue(Key list) {
    for (int index = attempts.size() - 1; index >= 0; index--) {
      Attempt attempt = attempts.get(index);
      if (attempt.getWrites().get(list) instanceof Write.Put put
          && attempt.resolveOutcome() == Attempt.Outcome.COMMITTED) {
        return put.value();
      }
    }
    return null;
  }

  /** Returns every key that an attempt read or tried to write, and at least one. */
  List<Key> collectKeys() {
    Set<Key> keys = new LinkedHashSet<>(List.of(keySpace.getKey(KeyKind.ISSUER, 0)));
    for (Attempt attempt : attempts) {
      keys.addAll(attempt.getReads().keySet());
      keys.addAll(attempt.getWrites().keySet());
    }
    return List.copyOf(keys);
  }
}
