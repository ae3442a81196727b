package io.probekv.sim.load;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Writes keys with a TTL during the faults, and reads each twice in one transaction. A key must
 * outlive its TTL, keep one state in a transaction, never return, and expire in the end.
 */
public final class ExpiryLoad {
  private static final long MAX_TTL_MS = 4000;
  private static final long MAX_STEP_INTERVAL_MS = 300;
  private static final long MAX_REREAD_DELAY_MS = 600;
  private static final int RECENT_KEY_COUNT = 8;

  private static final class ExpiringKey {
    final Key key;
    final long earliestExpiryMicros;
    boolean wasSeenExpired;

    ExpiringKey(Key key, long earliestExpiryMicros) {
      this.key = key;
      this.earliestExpiryMicros = earliestExpiryMicros;
    }
  }

  private final SimCluster cluster;
  private final Simulator simulator;
  private final Coverage coverage;
  private final List<ExpiringKey> committedKeys = new ArrayList<>();
  private int keyCount;
  private int openConnectionCount;
  private boolean stopped;

  public ExpiryLoad(SimCluster cluster, Coverage coverage) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.coverage = coverage;
    runStep();
  }

  /** Stops the load, and requires the healed cluster to expire every key. */
  public void checkKeysExpire() {
    stopped = true;
    cluster.waitUntilResolved(
        "unanswered request", 60_000, () -> openConnectionCount == 0 ? null : "an expiry client");
    simulator.runForMs(MAX_TTL_MS);
    List<Key> keys = committedKeys.stream().map(entry -> entry.key).toList();
    long deadlineMs = simulator.getNowMs() + 30_000;
    while (!(cluster.awaitReply(openConnection().sendRequest(new TxnRequest.Get(keys)))
            instanceof TxnReply.Values reply
        && reply.values().stream().allMatch(value -> value == null))) {
      assertThat(simulator.getNowMs()).as("late expiry").isLessThan(deadlineMs);
      simulator.runForMs(500);
    }
  }

  private void runStep() {
    if (stopped) {
      return;
    }
    simulator.scheduleMs(simulator.getRandom().nextLong(MAX_STEP_INTERVAL_MS), this::runStep);
    SimConnection connection = openConnection();
    openConnectionCount++;
    Runnable onFinished =
        () -> {
          connection.close();
          openConnectionCount--;
        };
    if (committedKeys.isEmpty() || simulator.drawBoolean(0.3)) {
      writeKey(connection, onFinished);
    } else {
      int size = committedKeys.size();
      int index = simulator.getRandom().nextInt(Math.max(0, size - RECENT_KEY_COUNT), size);
      readKeyTwice(connection, committedKeys.get(index), onFinished);
    }
  }

  private void writeKey(SimConnection connection, Runnable onFinished) {
    long ttlMs = simulator.getRandom().nextLong(1, MAX_TTL_MS);
    ExpiringKey entry =
        new ExpiringKey(Key.of("expiring:" + keyCount++), simulator.getNowMicros() + ttlMs * 1000);
    connection.sendRequest(
        new TxnRequest.Commit(
            1,
            TxnOptions.DEFAULT,
            List.of(
                new Write.Put(entry.key, new byte[] {'1'}, ttlMs),
                SimTransaction.createPut(Key.of("beside:" + entry.key), "1"))),
        reply -> {
          if (reply instanceof Reply.Ok) {
            committedKeys.add(entry);
          }
          onFinished.run();
        });
  }

  private void readKeyTwice(SimConnection connection, ExpiringKey entry, Runnable onFinished) {
    TxnOptions options = simulator.drawBoolean(0.5) ? TxnOptions.READ_ONLY : TxnOptions.DEFAULT;
    boolean wasSeenExpired = entry.wasSeenExpired;
    List<Reply> replies = new ArrayList<>();
    Consumer<Reply> onCommitted =
        reply -> {
          if (reply instanceof Reply.Ok
              && replies.stream().allMatch(TxnReply.Values.class::isInstance)) {
            checkReads(entry, wasSeenExpired, replies);
          }
          onFinished.run();
        };
    Consumer<Reply> onReread =
        reply -> {
          replies.add(reply);
          connection.sendRequest(new TxnRequest.Commit(1, null, List.of()), onCommitted);
        };
    connection.sendRequest(
        new TxnRequest.Read(1, options, false, List.of(entry.key)),
        reply -> {
          replies.add(reply);
          simulator.scheduleMs(
              simulator.getRandom().nextLong(MAX_REREAD_DELAY_MS),
              () ->
                  connection.sendRequest(
                      new TxnRequest.Read(1, null, false, List.of(entry.key)), onReread));
        });
  }

  private void checkReads(ExpiringKey entry, boolean wasSeenExpired, List<Reply> replies) {
    List<String> values = SimTransaction.decodeValues(replies.get(0));
    assertThat(SimTransaction.decodeValues(replies.get(1)))
        .as("second read of %s", entry.key)
        .isEqualTo(values);
    boolean isExpired = values.get(0) == null;
    coverage.addCount(isExpired ? "reads of expired keys" : "reads of unexpired keys", 1);
    if (isExpired) {
      assertThat(simulator.getNowMicros())
          .as("early expiry of %s", entry.key)
          .isGreaterThanOrEqualTo(entry.earliestExpiryMicros);
      entry.wasSeenExpired = true;
    } else {
      assertThat(wasSeenExpired).as("return of the expired key %s", entry.key).isFalse();
    }
  }

  private SimConnection openConnection() {
    return SimLoad.openConnection(cluster);
  }
}
