package io.probekv.core.txn;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A read of keys on any number of shards, which returns the values in the order of the keys. */
abstract class KeyRead extends Operation {
  /** Sends the call for one shard's keys. */
  interface CallSender {
    ShardCall sendKeys(int shardId, List<Key> shardKeys);
  }

  final List<Key> keys;
  private final byte[][] values;
  private byte[] kinds = ValueKind.ALL_PLAIN;
  private int firstKeyServerId;
  private long valueBytes;

  KeyRead(Transaction transaction, long requestId, List<Key> keys) {
    super(transaction, requestId);
    this.keys = keys;
    this.values = new byte[keys.size()][];
  }

  /** Returns whether one shard has all the keys, of which there is at least one. */
  final boolean isOnOneShard() {
    ShardInfo shard = coordinator.router.getClusterMap().findShard(keys.get(0).getSlot());
    for (Key key : keys) {
      if (key.getSlot() < shard.firstSlot() || key.getSlot() >= shard.endSlot()) {
        return false;
      }
    }
    return true;
  }

  final void sendToShards(CallSender sender) {
    ClusterMap map = coordinator.router.getClusterMap();
    if (isOnOneShard()) {
      sender.sendKeys(map.findShard(keys.get(0).getSlot()).id(), keys);
      return;
    }
    Map<Integer, IntArrayList> indexesByShard = new LinkedHashMap<>();
    for (int i = 0; i < keys.size(); i++) {
      indexesByShard
          .computeIfAbsent(map.findShard(keys.get(i).getSlot()).id(), unused -> new IntArrayList())
          .add(i);
    }
    indexesByShard.forEach(
        (shardId, indexes) ->
            sender.sendKeys(shardId, indexes.intStream().mapToObj(keys::get).toList()).keyIndexes =
                indexes);
  }

  final void storeKinds(ShardCall call, byte[] shardKinds) {
    for (int i = 0; i < shardKinds.length; i++) {
      if (kinds.length == 0) {
        kinds = new byte[keys.size()];
      }
      kinds[call.getKeyIndex(i)] = shardKinds[i];
    }
  }

  final void storeValues(ShardCall call, int senderId, List<byte @Nullable []> shardValues) {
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
    }
  }

  final Reply createReply() {
    return new TxnReply.Values(
        Arrays.asList(values), firstKeyServerId, transaction.hasDependencies, kinds);
  }
}
