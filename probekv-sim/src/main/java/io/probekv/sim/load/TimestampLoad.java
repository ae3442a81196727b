package io.probekv.sim.load;

import static io.probekv.sim.cluster.SimTransaction.createPut;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Simulator;
import io.probekv.sim.batch.Coverage;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimConnection;
import io.probekv.sim.cluster.SimServer;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats two sequences on fresh keys during the faults, each of which a snapshot could contradict.
 * Random transactions rarely produce them. A sequence ends unchecked at its first failure.
 */
public final class TimestampLoad {

  private static final long MAX_INTERVAL_MS = 1500;
  private static final long MAX_CLOCK_STEP_MS = 200;
  private static final long LONG_TTL_MS = 200;
  private static final long SHORT_TTL_MS = 10;
  private static final long SNAPSHOT_INTERVAL_MS = 130;

  private final SimCluster cluster;
  private final Simulator simulator;
  private final Coverage coverage;
  private final List<SimConnection> connections = new ArrayList<>();
  private int keyCount;
  private boolean stopped;

  public TimestampLoad(SimCluster cluster, Coverage coverage) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.coverage = coverage;
    startSequence();
  }

  public void stop() {
    stopped = true;
    List.copyOf(connections).forEach(SimConnection::close);
  }

  private void startSequence() {
    if (stopped) {
      return;
    }
    simulator.scheduleMs(simulator.getRandom().nextLong(MAX_INTERVAL_MS), this::startSequence);
    if (simulator.drawBoolean(0.7)) {
      checkReadOrder(createKey(), createKey());
    } else {
      checkShortenedTtl(createKey(), createKey());
    }
  }

  /**
   * A transaction reads {@code earlyKey}, and observes a later write of {@code lateKey} by a read
   * or a decline. A snapshot with the next write of {@code earlyKey} must have that write too.
   */
  private void checkReadOrder(Key earlyKey, Key lateKey) {
    SimConnection observer = openConnectionToLeader(earlyKey);
    Runnable writeAndCheck =
        () ->
            commitWrites(
                openConnectionToLeader(earlyKey),
                List.of(createPut(earlyKey, "1")),
                () -> checkSnapshot(earlyKey, lateKey));
    readKey(
        observer,
        TxnOptions.DEFAULT,
        earlyKey,
        unused -> {
          advanceLeaderClock(lateKey);
          commitWrites(
              openConnectionToLeader(lateKey),
              List.of(createPut(lateKey, "-1")),
              () -> observeWrite(observer, lateKey, writeAndCheck));
        });
  }

  private void observeWrite(SimConnection observer, Key key, Runnable onObserved) {
    if (simulator.drawBoolean(0.3)) {
      readKey(observer, null, key, unused -> commitWrites(observer, null, List.of(), onObserved));
      return;
    }
    // The add would succeed on the missing key.
    sendRequest(
        observer,
        new TxnRequest.Commit(1, null, List.of(new Write.Add(key, 0, 0))),
        reply -> {
          if (SimTransaction.getErrorCode(reply) == ErrorCode.CONDITION_FAILED) {
            onObserved.run();
          }
        });
  }

  private void checkSnapshot(Key earlyKey, Key lateKey) {
    SimConnection snapshot = openConnectionToLeader(earlyKey);
    readKey(
        snapshot,
        TxnOptions.READ_ONLY,
        earlyKey,
        earlyValue ->
            readKey(
                snapshot,
                null,
                lateKey,
                lateValue -> {
                  coverage.addCount("read order checks", 1);
                  assertThat(earlyValue).as("stale read of %s", earlyKey).isEqualTo("1");
                  assertThat(lateValue)
                      .as("a snapshot has %s without the earlier %s", earlyKey, lateKey)
                      .isEqualTo("-1");
                }));
  }

  /** Shortens the TTL of {@code key} in a transaction whose decision is lost. */
  private void checkShortenedTtl(Key key, Key otherKey) {
    SimConnection writer = openConnection();
    List<Write> writes =
        List.of(new Write.Put(key, new byte[] {'2'}, SHORT_TTL_MS), createPut(otherKey, "1"));
    commitWrites(
        openConnection(),
        List.of(new Write.Put(key, new byte[] {'1'}, LONG_TTL_MS)),
        () ->
            readKey(
                writer,
                TxnOptions.DEFAULT,
                key,
                unused -> {
                  dropDecision(key);
                  commitWrites(writer, null, writes, () -> readRepeatedly(key, otherKey));
                }));
  }

  /**
   * Snapshots on one connection have increasing timestamps. One that lacks {@code otherKey} may
   * precede the creation of {@code key}.
   */
  private void readRepeatedly(Key key, Key otherKey) {
    SimConnection connection = openConnection();
    Key unlockedKey = createKey();
    Set<Integer> liveHandles = new HashSet<>();
    Set<Integer> expiredHandles = new HashSet<>();
    Consumer<Integer> onBegun =
        handle ->
            sendRequest(
                connection,
                new TxnRequest.Read(handle, null, false, List.of(key, otherKey)),
                reply -> {
                  if (reply instanceof TxnReply.Values values
                      && values.values().stream().anyMatch(Objects::nonNull)) {
                    (values.values().get(0) == null ? expiredHandles : liveHandles).add(handle);
                    coverage.addCount("shortened TTL checks", 1);
                    for (int expiredHandle : expiredHandles) {
                      assertThat(liveHandles)
                          .as("return of the expired key %s", key)
                          .allMatch(liveHandle -> liveHandle < expiredHandle);
                    }
                  }
                });
    beginSnapshots(connection, unlockedKey, 1, onBegun);
  }

  private void beginSnapshots(
      SimConnection connection, Key unlockedKey, int handle, Consumer<Integer> onBegun) {
    Consumer<Reply> onReply =
        reply -> {
          if (reply instanceof TxnReply.Values) {
            onBegun.accept(handle);
            if (handle * SNAPSHOT_INTERVAL_MS < 2 * LONG_TTL_MS) {
              beginSnapshots(connection, unlockedKey, handle + 1, onBegun);
            }
          }
        };
    TxnRequest begin =
        new TxnRequest.Read(handle, TxnOptions.READ_ONLY, false, List.of(unlockedKey));
    simulator.scheduleMs(SNAPSHOT_INTERVAL_MS, () -> sendRequest(connection, begin, onReply));
  }

  /** Delays the outcome of the next writer of {@code key}, and its recovery, beyond the old TTL. */
  private void dropDecision(Key key) {
    Set<TxnId> writerIds = new HashSet<>();
    Runnable removeFilter =
        cluster.getNetwork().addFilter(envelope -> !isDecision(envelope.message(), key, writerIds));
    simulator.scheduleMs(3 * LONG_TTL_MS, removeFilter);
  }

  private static boolean isDecision(PeerMessage message, Key key, Set<TxnId> writerIds) {
    if (message instanceof ShardMessage.Prepare prepare
        && prepare.writes().stream().anyMatch(write -> write.key().equals(key))) {
      writerIds.add(prepare.txnId());
    }
    return (message instanceof ShardMessage.Decide decide && writerIds.contains(decide.txnId()))
        || (message instanceof ShardMessage.QueryVote query && writerIds.contains(query.txnId()));
  }

  /** Sets the wall clock of the leader of {@code key} ahead of every other. */
  private void advanceLeaderClock(Key key) {
    int leaderId = getLeaderId(key);
    if (leaderId != 0) {
      long maxSkewMs =
          cluster.getServers().stream().mapToLong(SimServer::getClockSkewMs).max().orElseThrow();
      cluster
          .getServer(leaderId)
          .setClockSkewMs(maxSkewMs + simulator.getRandom().nextLong(MAX_CLOCK_STEP_MS));
    }
  }

  private void readKey(
      SimConnection connection, @Nullable TxnOptions begin, Key key, Consumer<String> onValue) {
    sendRequest(
        connection,
        new TxnRequest.Read(1, begin, false, List.of(key)),
        reply -> {
          if (reply instanceof TxnReply.Values) {
            onValue.accept(SimTransaction.decodeValues(reply).get(0));
          }
        });
  }

  private void commitWrites(SimConnection connection, List<Write> writes, Runnable onCommitted) {
    commitWrites(connection, TxnOptions.DEFAULT, writes, onCommitted);
  }

  private void commitWrites(
      SimConnection connection,
      @Nullable TxnOptions begin,
      List<Write> writes,
      Runnable onCommitted) {
    sendRequest(
        connection,
        new TxnRequest.Commit(1, begin, writes),
        reply -> {
          if (reply instanceof Reply.Ok) {
            onCommitted.run();
          }
        });
  }

  private void sendRequest(SimConnection connection, TxnRequest request, Consumer<Reply> onReply) {
    if (!stopped) {
      connection.sendRequest(request, onReply);
    }
  }

  private SimConnection openConnection() {
    SimConnection connection = SimLoad.openConnection(cluster);
    connections.add(connection);
    return connection;
  }

  /** Any other coordinator would spread its clock to that leader. */
  private SimConnection openConnectionToLeader(Key key) {
    int leaderId = getLeaderId(key);
    if (leaderId == 0) {
      return openConnection();
    }
    int shardId = cluster.getMap().findShard(key.getSlot()).id();
    SimConnection connection = cluster.getServer(leaderId).openConnection(shardId);
    connections.add(connection);
    return connection;
  }

  private int getLeaderId(Key key) {
    return cluster.getLeaderId(cluster.getMap().findShard(key.getSlot()).id());
  }

  private Key createKey() {
    return Key.of("timestamp:" + keyCount++);
  }
}
