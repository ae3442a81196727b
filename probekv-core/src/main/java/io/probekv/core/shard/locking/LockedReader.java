package io.probekv.core.shard.locking;

import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.leader.ValueAttributes;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers a locking read once its locks are granted. */
public final class LockedReader {
  private final LeaderContext context;
  private final ShardEnvironment environment;
  private final LockService locks;

  public LockedReader(LeaderContext context, LockService locks) {
    this.context = context;
    this.environment = context.environment;
    this.locks = locks;
  }

  public void sendValues(ShardTransaction transaction, ShardMessage.Acquire acquire) {
    List<Key> keys = acquire.reservedAdd() == null ? acquire.keys() : List.of();
    if (!keys.isEmpty()) {
      transaction.readSerial = locks.getTable().getLastSerial();
    }
    ValueAttributes attributes = new ValueAttributes(context.state, keys.size());
    List<byte @Nullable []> values =
        environment.readValues(
            acquire,
            keys,
            (key, prefixBytes) ->
                attributes.recordValue(
                    locks.getEarlyRelease().readLatest(transaction, key, prefixBytes)));
    if (values != null) {
      for (int i = 0; i < attributes.getKinds().length; i++) {
        if (ValueKind.decodeKind(attributes.getKinds(), i) == ValueKind.STRIPED) {
          transaction.addReadStripedKey(acquire.keys().get(i));
        }
      }
      boolean blocksOthers = locks.getDetector().takeBlockingNotice(transaction);
      CoordinatorMessage.Granted granted =
          new CoordinatorMessage.Granted(
              acquire.txnId(),
              acquire.waitId(),
              transaction.lockToken,
              context.clock.nextTimestamp(),
              !transaction.dependencies.isEmpty(),
              blocksOthers,
              context.loop.getQueueingDelayMicros(),
              values,
              attributes.getKinds(),
              attributes.getTtlsMs(),
              locks.getAdmission().isFirstCongestedCall(acquire, blocksOthers));
      if (acquire.confirmsLeadership()) {
        context.replica.confirmLeadership(
            () -> context.loop.send(acquire.txnId().serverId(), granted));
      } else {
        context.loop.send(acquire.txnId().serverId(), granted);
      }
    }
  }
}
