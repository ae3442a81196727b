package io.probekv.sim.deadlock;

import static java.util.Objects.requireNonNull;

import io.probekv.core.lock.LockTable;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.SimNetwork;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** One cycle through hot counters that also have many stalled add holders outside the cycle. */
@SuppressWarnings("FutureReturnValueIgnored") // ScriptedTransaction records every reply.
final class HotCounterCycle {
  enum Shape {
    /** A holder waits for the counter's third exclusive waiter. */
    HARD,
    /** Like {@code HARD}, with more members than a probe can follow. */
    LONG_HARD,
    /** A holder waits for an add that is queued behind a settlement. */
    SOFT,
    /** Each of two adds holds one counter, and is queued behind a settlement of the other. */
    TWO_COUNTERS
  }

  /** What stalls the holders outside the cycle. */
  enum Stall {
    LOST_VOTES,
    LOCK_WAIT
  }

  private static final int STALLED_SHARD_ID = 3;
  private static final int ADDS_PER_MS = 50;

  /** Below the coordinators' limit on unanswered adds to one key. */
  private static final int HOLDERS_PER_STALLED_KEY = 250;

  final DeadlockFixture fixture;
  final List<ScriptedTransaction> members = new ArrayList<>();
  final List<ScriptedTransaction> stalledHolders = new ArrayList<>();
  private final int holderCount;
  private final Key counter;
  private final Key[] stalledKeys;

  HotCounterCycle(long seed, int oneWayDelayMs, Stall stall, int holderCount) {
    this.holderCount = holderCount;
    fixture = DeadlockFixture.createWithoutWithdrawals(seed, oneWayDelayMs);
    counter = fixture.cluster.findKey(1, "counter");
    stalledKeys = new Key[holderCount / HOLDERS_PER_STALLED_KEY];
    Arrays.setAll(stalledKeys, i -> fixture.cluster.findKey(STALLED_SHARD_ID, "stalled" + i));
    if (stall == Stall.LOCK_WAIT) {
      fixture.beginHolder(stalledKeys);
    } else {
      int voterId = fixture.cluster.getLeaderId(STALLED_SHARD_ID);
      fixture
          .cluster
          .getNetwork()
          .addFilter(
              envelope ->
                  envelope.from() != voterId
                      || !(envelope.message() instanceof CoordinatorMessage.Voted));
    }
  }

  /** Returns the time from the closing request until a member has ended. */
  long measureResolutionMs(Shape shape) {
    switch (shape) {
      case HARD -> closeHardCycle(2);
      case LONG_HARD -> closeHardCycle(80);
      case SOFT -> closeSoftCycle();
      case TWO_COUNTERS -> closeCycleThroughTwoCounters();
    }
    long startMs = fixture.simulator.getNowMs();
    while (members.stream().noneMatch(ScriptedTransaction::hasEnded)
        && fixture.simulator.getNowMs() - startMs < 5000) {
      fixture.simulator.runForMs(1);
    }
    return fixture.simulator.getNowMs() - startMs;
  }

  private void closeHardCycle(int length) {
    List<Key> keys = new ArrayList<>();
    for (int i = 0; i < length - 1; i++) {
      keys.add(fixture.cluster.findKey(4 + i % 3, "member" + i));
      members.add(fixture.beginTransaction());
      members.get(i).lockExclusive(keys.get(i));
    }
    deliverRequests();
    for (int i = 1; i < keys.size(); i++) {
      members.get(i).lockExclusive(keys.get(i - 1));
    }
    startStalledHolders(counter);
    members.add(startAdds(fixture.allocateAge(), counter, keys.get(keys.size() - 1)));
    deliverRequests();
    fixture.beginTransaction().lockAndCommit(counter);
    fixture.beginTransaction().lockAndCommit(counter);
    deliverRequests();
    members.get(0).lockExclusive(counter);
  }

  private void closeSoftCycle() {
    Key key = fixture.cluster.findKey(4, "member");
    members.add(fixture.beginHolder(key));
    Runnable endConvoy = startConvoy(counter);
    startStalledHolders(counter);
    members.add(startAdds(fixture.allocateAge(), counter, key));
    endConvoy.run();
    members.get(0).commitWrites(createAdd(counter));
  }

  private void closeCycleThroughTwoCounters() {
    Key secondCounter = fixture.cluster.findKey(2, "counter");
    Runnable endConvoy = startConvoy(counter, secondCounter);
    startStalledHolders(counter, secondCounter);
    Map<Long, Integer> delayedShardByAge = new TreeMap<>();
    delayedShardByAge.put(fixture.allocateAge(), 1);
    delayedShardByAge.put(fixture.allocateAge(), 2);
    List<Envelope> delayed = new ArrayList<>();
    SimNetwork network = fixture.cluster.getNetwork();
    Runnable removeFilter =
        network.withholdMessages(
            delayed,
            envelope ->
                envelope.message() instanceof ShardMessage.Prepare prepare
                    && delayedShardByAge.getOrDefault(prepare.options().age(), 0)
                        == prepare.shardId());
    delayedShardByAge.keySet().forEach(age -> members.add(startAdds(age, counter, secondCounter)));
    endConvoy.run();
    removeFilter.run();
    delayed.forEach(network::deliverMessage);
  }

  /** Queues a settlement on each of {@code counters}. Adds pass it until the returned task runs. */
  private Runnable startConvoy(Key... counters) {
    Key key = fixture.cluster.findKey(5, "convoy");
    ScriptedTransaction blocker = fixture.beginHolder(key);
    for (Key settledCounter : counters) {
      startAdds(fixture.allocateAge(), settledCounter, key);
      deliverRequests();
      fixture.beginTransaction().lockAndCommit(settledCounter);
      deliverRequests();
    }
    return () -> {
      deliverRequests();
      blocker.rollBack();
      fixture.simulator.runForMs(400);
    };
  }

  private void startStalledHolders(Key... counters) {
    for (int i = 0; i < holderCount; i++) {
      for (Key heldCounter : counters) {
        stalledHolders.add(
            startAdds(fixture.allocateAge(), heldCounter, stalledKeys[i % stalledKeys.length]));
      }
      if (i % ADDS_PER_MS == 0) {
        fixture.simulator.runForMs(1);
      }
    }
    for (Key heldCounter : counters) {
      int shardId = fixture.cluster.getMap().findShard(heldCounter.getSlot()).id();
      LockTable<?> table =
          requireNonNull(fixture.cluster.getLeader(shardId).getShard(shardId).getLockTable());
      fixture.simulator.runUntil(
          holderCount + " holders",
          5000,
          () ->
              table.findLock(heldCounter) != null
                  && requireNonNull(table.findLock(heldCounter)).getHoldCount() >= holderCount);
    }
    deliverRequests();
  }

  private ScriptedTransaction startAdds(long age, Key firstKey, Key secondKey) {
    ScriptedTransaction transaction = fixture.beginTransaction(fixture.drawServerId(), age);
    transaction.commitWrites(createAdd(firstKey), createAdd(secondKey));
    return transaction;
  }

  /** The random part varies the phase of the periodic checks. */
  private void deliverRequests() {
    fixture.simulator.runForMs(fixture.simulator.getRandom().nextInt(160, 260));
  }

  private static Write createAdd(Key key) {
    return new Write.Add(key, 1, Write.NO_FLOOR);
  }
}
