package io.probekv.core.txn.read;

import io.probekv.core.flow.Costs;
import io.probekv.core.stripe.GatheredCounter;
import io.probekv.core.stripe.StripeGather;
import io.probekv.core.txn.lifecycle.CoordinatorOperation;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.core.txn.state.ShardCall;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** A read of keys on any number of shards, which returns the values in the order of the keys. */
abstract class KeyRead extends CoordinatorOperation {

  /** The keys of the current round: those of the request, or the stripes of its counters. */
  List<Key> keys;

  private final List<Key> requestedKeys;
  private byte[][] values;
  private @Nullable Reply baseReply;
  private @Nullable StripeGather gather;
  private byte[] kinds = ValueKind.ALL_PLAIN;
  private long[] ttlsMs = TxnReply.Values.NO_TTLS;
  private int firstKeyServerId;
  private long valueBytes;

  KeyRead(Transaction transaction, long requestId, List<Key> keys) {
    super(transaction, requestId, Costs.estimateKeys(keys));
    context.loop().recordKeyWork(keys.size());
    this.requestedKeys = keys;
    this.keys = keys;
    this.values = new byte[keys.size()][];
  }

  final ValueKind getKind(int index) {
    return ValueKind.decodeKind(kinds, index);
  }

  final boolean isReadingStripes() {
    return gather != null;
  }

  /** Returns the stripes of the counters that the current round has read so far. */
  final List<Key> listKnownStripes() {
    StripeGather known = StripeGather.findGather(keys, values, kinds);
    return known == null ? List.of() : known.getStripeKeys();
  }

  /** Makes the stripes of the counters that were just read the current keys, if there are any. */
  final boolean trySelectStripes() {
    gather = StripeGather.findGather(keys, values, kinds);
    if (gather == null) {
      return false;
    }
    baseReply = createReply();
    selectKeys(gather.getStripeKeys());
    return true;
  }

  /** Discards all values, so that the requested keys can be read again. */
  final void selectRequestedKeys() {
    gather = null;
    baseReply = null;
    valueBytes = 0;
    selectKeys(requestedKeys);
  }

  /** Adds the stripes that were just read to their counters' values in the reply. */
  final Map<Key, GatheredCounter> sumStripes() {
    return Objects.requireNonNull(gather).sumStripes(values, context.router().getClusterMap());
  }

  /** Aborts the transaction if the value of one of {@code counters} is unknown. */
  final boolean abortIfUncertain(Map<Key, GatheredCounter> counters) {
    for (GatheredCounter counter : counters.values()) {
      if (counter.problem() != null) {
        transaction.abort(ErrorCode.ERR, counter.problem());
        return true;
      }
    }
    return false;
  }

  private void selectKeys(List<Key> newKeys) {
    keys = newKeys;
    values = new byte[newKeys.size()][];
    kinds = ValueKind.ALL_PLAIN;
    ttlsMs = TxnReply.Values.NO_TTLS;
  }

  /** Returns the shard that has all the keys, of which there is at least one, or null. */
  final @Nullable ShardInfo findOnlyShard() {
    ShardInfo shard = context.router().getClusterMap().findShard(keys.get(0).getSlot());
    for (int i = 1; i < keys.size(); i++) {
      if (!shard.containsSlot(keys.get(i).getSlot())) {
        return null;
      }
    }
    return shard;
  }

  /** Sends the call for one shard's keys. */
  abstract ShardCall sendKeys(int shardId, List<Key> shardKeys);

  /** Sends the keys from {@code startIndex} up to {@code endIndex}. */
  final void sendToShards(int startIndex, int endIndex) {
    ShardInfo onlyShard = endIndex - startIndex == keys.size() ? findOnlyShard() : null;
    if (onlyShard != null) {
      sendKeys(onlyShard.id(), keys);
      return;
    }
    ClusterMap map = context.router().getClusterMap();
    sendToTargets(startIndex, endIndex, slot -> map.findShard(slot).id(), this::sendKeys);
  }

  /** Sends one call to each target that {@code findTarget} returns for the slot of a key. */
  final <T> void sendToTargets(
      int startIndex,
      int endIndex,
      IntFunction<T> findTarget,
      BiFunction<T, List<Key>, ShardCall> sendToTarget) {
    Map<T, IntArrayList> indexesByTarget = new LinkedHashMap<>();
    for (int i = startIndex; i < endIndex; i++) {
      indexesByTarget
          .computeIfAbsent(findTarget.apply(keys.get(i).getSlot()), unused -> new IntArrayList(2))
          .add(i);
    }
    indexesByTarget.forEach(
        (target, indexes) -> {
          List<Key> targetKeys = new ArrayList<>(indexes.size());
          for (int i = 0; i < indexes.size(); i++) {
            targetKeys.add(keys.get(indexes.getInt(i)));
          }
          sendToTarget.apply(target, targetKeys).setKeyIndexes(indexes);
        });
  }

  final void storeAttributes(ShardCall call, byte[] shardKinds, long[] shardTtlsMs) {
    for (int i = 0; i < shardTtlsMs.length; i++) {
      if (ttlsMs.length == 0) {
        ttlsMs = new long[keys.size()];
      }
      ttlsMs[call.getKeyIndex(i)] = shardTtlsMs[i];
    }
    for (int i = 0; i < shardKinds.length; i++) {
      if (kinds.length == 0) {
        kinds = new byte[keys.size()];
      }
      kinds[call.getKeyIndex(i)] = shardKinds[i];
    }
  }

  final void storeValues(ShardCall call, int senderId, List<byte @Nullable []> shardValues) {
    long earlierBytes = valueBytes;
    for (int i = 0; i < shardValues.size(); i++) {
      int index = call.getKeyIndex(i);
      byte[] value = shardValues.get(i);
      values[index] = value;
      valueBytes += value == null ? 0 : value.length;
      if (index == 0) {
        firstKeyServerId = senderId;
      }
    }
    if (valueBytes > Limits.MAX_REPLY_BYTES) {
      transaction.abort(
          ErrorCode.ERR,
          Limits.describeExcess("reply size in bytes", valueBytes, Limits.MAX_REPLY_BYTES));
    } else {
      transaction.tryChargeMemory(this, valueBytes - earlierBytes);
    }
  }

  final Reply createReply() {
    return baseReply != null
        ? baseReply
        : new TxnReply.Values(
            Arrays.asList(values),
            firstKeyServerId,
            locks.hasDependencies(),
            kinds,
            ttlsMs,
            transaction.takeIdentity(),
            locks.hasCongestedLock());
  }
}
