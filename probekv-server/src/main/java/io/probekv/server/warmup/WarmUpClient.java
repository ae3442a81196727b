package io.probekv.server.warmup;

import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.ClientSession;
import io.probekv.core.txn.Coordinator;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Sends a mix of common transactions to the coordinator of one warm-up node, through the wire
 * encoding.
 */
final class WarmUpClient {
  private static final int MAX_PENDING_REQUESTS = 32;
  private static final int BATCH_INTERVAL_MS = 25;
  private static final int TRANSACTIONS_PER_BATCH = 20;
  private static final int COLD_KEY_COUNT = 4000;
  private static final int HOT_KEY_COUNT = 40;
  private static final int LOCK_TIMEOUT_MS = 200;
  private static final int RECORD_BYTES = 32;
  private static final long RECORD_TTL_MS = 1000;
  private static final TxnOptions OPTIONS =
      new TxnOptions(false, 0, LOCK_TIMEOUT_MS, "warm-up", true, true);

  private final Loop loop;
  private final ClientSession session;
  private final Map<Long, Consumer<Reply>> callbacksByRequestId = new HashMap<>();
  private final Runnable onCommitted;
  private long lastId;

  WarmUpClient(Loop loop, Coordinator coordinator, Runnable onCommitted) {
    this.loop = loop;
    this.onCommitted = onCommitted;
    session = coordinator.openSession(this::handleReply);
  }

  /** Starts transactions periodically until the loop stops. */
  void startTransactions() {
    loop.schedule(BATCH_INTERVAL_MS, this::startTransactions);
    for (int i = 0;
        i < TRANSACTIONS_PER_BATCH && callbacksByRequestId.size() < MAX_PENDING_REQUESTS;
        i++) {
      switch (loop.getRandom().nextInt(10)) {
        case 0 -> sendRequest(new TxnRequest.Get(List.of(drawKey(COLD_KEY_COUNT))), reply -> {});
        case 1, 2 -> lockNextKey(++lastId, new LinkedHashMap<>(), HOT_KEY_COUNT, 3);
        default -> lockNextKey(++lastId, new LinkedHashMap<>(), COLD_KEY_COUNT, 1);
      }
    }
  }

  private void lockNextKey(
      long handle, Map<Key, Write> writes, int keyCount, int remainingReadCount) {
    if (remainingReadCount == 0) {
      commitWrites(handle, writes);
      return;
    }
    Key key = drawKey(keyCount);
    List<Key> keys =
        writes.isEmpty()
            ? List.of(key, Key.of(key + ":" + loop.getServerId() + ":" + handle))
            : List.of(key);
    sendRequest(
        new TxnRequest.Read(handle, writes.isEmpty() ? OPTIONS : null, true, keys),
        reply -> {
          if (reply instanceof Reply.Failure) {
            sendRequest(new TxnRequest.Rollback(handle), ignored -> {});
          } else {
            writes.put(key, new Write.Put(key, Decimals.formatLong(handle), 0));
            if (keys.size() > 1) {
              writes.put(keys.get(1), createRecord(keys.get(1)));
            }
            lockNextKey(handle, writes, keyCount, remainingReadCount - 1);
          }
        });
  }

  private void commitWrites(long handle, Map<Key, Write> writes) {
    // The counters are among the cold keys, so that they are sometimes locked exclusively.
    for (long floor : new long[] {Write.NO_FLOOR, 0}) {
      Key counter = createKey(HOT_KEY_COUNT + loop.getRandom().nextInt(HOT_KEY_COUNT));
      writes.putIfAbsent(counter, new Write.Add(counter, floor == 0 ? -1 : 100, floor));
    }
    sendRequest(
        new TxnRequest.Commit(handle, null, new ArrayList<>(writes.values())),
        reply -> {
          if (reply instanceof Reply.Ok) {
            onCommitted.run();
          }
        });
  }

  /** Half of the records expire, as those of idempotent calls do. */
  private Write createRecord(Key key) {
    return loop.getRandom().nextBoolean()
        ? new Write.Put(key, new byte[RECORD_BYTES], 0)
        : new Write.Put(key, new byte[RECORD_BYTES], RECORD_TTL_MS, ValueKind.RECORD);
  }

  private Key drawKey(int keyCount) {
    return createKey(loop.getRandom().nextInt(keyCount));
  }

  private static Key createKey(int index) {
    return Key.of("{warm-up:" + index + "}:value");
  }

  private void sendRequest(TxnRequest request, Consumer<Reply> callback) {
    long requestId = ++lastId;
    callbacksByRequestId.put(requestId, callback);
    loop.runAtTurnEnd(
        () ->
            session.handleRequest(
                requestId, (TxnRequest) Request.CODEC.decode(Request.CODEC.encode(request))));
  }

  private void handleReply(long requestId, Reply reply) {
    Objects.requireNonNull(callbacksByRequestId.remove(requestId))
        .accept(Reply.CODEC.decode(Reply.CODEC.encode(reply)));
  }
}
