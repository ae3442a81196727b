package io.probekv.client;

import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.AttemptIdentity;
import io.probekv.protocol.client.DirectGrant;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.transport.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One attempt's lock requests that go straight to their shard's leader, and their grants that its
 * coordinator has not heard of. See journal/decisions/direct-lock-steps.md.
 */
final class DirectLocks {
  /** The coordinator sees no direct request, so they must not outlast its idle timeout. */
  private static final long MAX_REPORT_INTERVAL_MICROS = 250_000;

  private final ClientLoop loop;
  private final AttemptIdentity attempt;
  private final String label;
  private final boolean mayTakePermit;
  private List<DirectGrant> unreportedGrants = List.of();
  private long reportedAtMicros;
  private int stepCount = 1;
  private boolean hasCongestedLock;

  DirectLocks(ClientLoop loop, AttemptIdentity attempt, TransactionOptions options) {
    this.loop = loop;
    this.attempt = attempt;
    label = options.label();
    long lockTimeoutMs = options.lockTimeout().toMillis();
    mayTakePermit = lockTimeoutMs == 0 || lockTimeoutMs >= TxnRequest.TryLock.MIN_LOCK_TIMEOUT_MS;
    reportedAtMicros = loop.getNowMicros();
  }

  boolean hasCongestedLock() {
    return hasCongestedLock;
  }

  /** Records that the attempt has passed admission, so that shards grant it congested keys. */
  void recordCongestedLock() {
    hasCongestedLock = true;
  }

  /**
   * Sends {@code read} to its shard's leader, unless {@code coordinator} is the better way. Returns
   * whether it did; {@code onResult} then gets the values, a failure that ends the attempt, or null
   * if the coordinator must lock the keys.
   */
  boolean trySend(
      TxnRequest.Read read, Connection coordinator, Consumer<@Nullable Reply> onResult) {
    stepCount++;
    List<Key> keys = read.keys();
    long nowMicros = loop.getNowMicros();
    if (keys.isEmpty()
        || keys.size() > TxnRequest.TryLock.MAX_KEY_COUNT
        || nowMicros - reportedAtMicros > MAX_REPORT_INTERVAL_MICROS) {
      return false;
    }
    ContendedKeys refusedKeys = loop.getContendedKeys(hasCongestedLock);
    ShardInfo shard = loop.getRoutingTable().getMap().findShard(keys.get(0).getSlot());
    for (Key key : keys) {
      if (key.getSlot() < shard.firstSlot()
          || key.getSlot() >= shard.endSlot()
          || refusedKeys.contains(key, nowMicros)) {
        return false;
      }
    }
    Connection leader = loop.selectConnection(shard.firstSlot());
    if (leader == null
        || leader.isSuspected()
        || !leader.isWritable()
        || leader.equals(coordinator)) {
      return false;
    }
    leader.sendRepeatable(
        new TxnRequest.TryLock(
            shard.id(),
            attempt,
            label,
            stepCount,
            read.exclusive(),
            keys,
            hasCongestedLock,
            mayTakePermit && !hasCongestedLock),
        hasCongestedLock,
        reply -> {
          if (reply instanceof TxnReply.Locked locked) {
            unreportedGrants = unreportedGrants.isEmpty() ? new ArrayList<>(2) : unreportedGrants;
            unreportedGrants.add(
                new DirectGrant(shard.id(), locked.signedLockToken(), read.exclusive(), keys));
            onResult.accept(locked.values());
          } else if (reply instanceof Reply.Failure failure && failure.age() != 0) {
            onResult.accept(failure);
          } else if (reply instanceof Reply.Failure failure
              && failure.getReason() == FailureReason.DIRECT_WAIT_ENDED) {
            onResult.accept(null);
          } else {
            keys.forEach(key -> refusedKeys.add(key, loop.getNowMicros()));
            onResult.accept(null);
          }
        });
    return true;
  }

  /** Returns {@code request}, which goes to the coordinator, with the grants that it must learn. */
  TxnRequest addGrants(TxnRequest request) {
    reportedAtMicros = loop.getNowMicros();
    if (unreportedGrants.isEmpty() || !(request instanceof TxnRequest.GrantCarrier carrier)) {
      return request;
    }
    List<DirectGrant> grants = unreportedGrants;
    unreportedGrants = List.of();
    return carrier.withGrants(grants);
  }
}
