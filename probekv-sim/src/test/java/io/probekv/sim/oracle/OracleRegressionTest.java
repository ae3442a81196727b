package io.probekv.sim.oracle;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.lock.Lock;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import io.probekv.sim.Simulator;
import io.probekv.sim.cluster.SimCluster;
import io.probekv.sim.cluster.SimTransaction;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Scripted forms of the failures that the oracle has found. */
final class OracleRegressionTest {
  private static final long MAX_CYCLE_AGE_MS = 2000;

  private final SimCluster cluster = SimCluster.startCluster(1, new SimCluster.Settings(3, 2));
  private final Simulator simulator = cluster.getSimulator();
  private final ClusterObserver observer = new ClusterObserver(cluster);
  private final Key firstKey = cluster.findKey(1, "first");
  private final Key secondKey = cluster.findKey(2, "second");

  @Test
  void lostCancellationOfAVictimsQueuedPrepareIsResent() {
    SimTransaction survivor = beginTransaction(1, 1);
    SimTransaction victim = beginTransaction(2, 2);
    cluster.awaitReply(survivor.readForUpdate(firstKey));
    cluster.awaitReply(victim.readForUpdate(secondKey));
    List<Envelope> cancellations = new ArrayList<>();
    cluster
        .getNetwork()
        .addFilter(
            envelope -> {
              if (envelope.message() instanceof ShardMessage.Cancel) {
                cancellations.add(envelope);
                return cancellations.size() > 1;
              }
              return true;
            });
    CompletableFuture<Reply> commit =
        victim.commit(
            SimTransaction.createPut(firstKey, "1"), SimTransaction.createPut(secondKey, "1"));
    simulator.runForMs(50);

    CompletableFuture<Reply> read = survivor.readForUpdate(secondKey);
    simulator.runUntil("the cycle to break", MAX_CYCLE_AGE_MS, read::isDone);

    assertThat(read.join()).isInstanceOf(TxnReply.Values.class);
    assertThat(SimTransaction.getErrorCode(cluster.awaitReply(commit)))
        .isEqualTo(ErrorCode.DEADLOCK);
    assertThat(cancellations).hasSizeGreaterThan(1);
  }

  @Test
  void queuedCopyOfAnAnsweredReadLeavesItsQueue() {
    cluster.awaitReply(beginTransaction(1, 1).readForUpdate(firstKey));
    List<Envelope> requests = new ArrayList<>();
    cluster
        .getNetwork()
        .addFilter(
            envelope ->
                !(envelope.message() instanceof ShardMessage.Acquire) || requests.add(envelope));
    cluster.awaitReply(beginTransaction(2, 2).readForUpdate(secondKey));
    var answered = (ShardMessage.Acquire) requests.get(0).message();

    // Shard 1 stands for a leader that has queued the call, which another one has granted.
    cluster
        .getServer(2)
        .getProcess()
        .getLoop(0)
        .send(
            cluster.getLeaderId(1),
            new ShardMessage.Acquire(
                1,
                answered.txnId(),
                answered.waitId(),
                answered.options(),
                answered.mode(),
                false,
                List.of(firstKey),
                false,
                null));
    simulator.runUntil("a waiter", 50, () -> !observer.listTables().isEmpty());

    simulator.runForMs(500);
    assertThat(observer.listTables()).isEmpty();
  }

  @Test
  void longQueuesWithOppositeArrivalOrdersDrainWithoutAVictim() {
    SimTransaction holder = beginTransaction(1, 1);
    cluster.awaitReply(holder.readForUpdate(firstKey, secondKey));
    List<CompletableFuture<Reply>> commits = new ArrayList<>();
    for (int age = 2; age < 1002; age++) {
      // Each request reaches its coordinator's own shard first.
      SimTransaction waiter = beginTransaction(cluster.getLeaderId(1 + age % 2), age);
      commits.add(readAndCommit(waiter, firstKey, secondKey));
    }
    simulator.runForMs(100);

    cluster.awaitReply(holder.rollback());

    assertThat(commits).map(cluster::awaitReply).noneMatch(Reply.Failure.class::isInstance);
  }

  @Test
  void longQueuesWithOppositeOrdersAreReorderedWithoutAVictim() {
    cluster.awaitReply(beginTransaction(1, 1).readForUpdate(firstKey, secondKey));
    List<CompletableFuture<Reply>> reads = new ArrayList<>();
    for (int age = 2; age < 102; age++) {
      reads.add(
          beginTransaction(cluster.getLeaderId(1 + age % 2), age)
              .readForUpdate(firstKey, secondKey));
    }

    simulator.runForMs(MAX_CYCLE_AGE_MS);

    assertThat(findQueueOrderCycle()).isEmpty();
    assertThat(reads).noneMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void holderPassesTheOlderWaiterThatItBlocksWithoutAVictim(int chainLength) {
    SimTransaction stalled = beginTransaction(1, 1);
    cluster.awaitReply(stalled.readForUpdate(firstKey));
    List<Key> keys = new ArrayList<>();
    List<SimTransaction> chain = new ArrayList<>();
    for (int i = 0; i < chainLength; i++) {
      keys.add(cluster.findKey(2, "chain" + i));
      chain.add(beginTransaction(1 + i % 3, 10 + i));
      cluster.awaitReply(chain.get(i).readForUpdate(keys.get(i)));
    }
    keys.add(firstKey);
    List<CompletableFuture<Reply>> commits = new ArrayList<>();
    commits.add(readAndCommit(beginTransaction(2, 2), firstKey, keys.get(0)));
    for (int i = 0; i < chainLength; i++) {
      // Shared requests, because an exclusive one of a blocker would go first in any order.
      SimTransaction member = chain.get(i);
      commits.add(
          member.readKeys(keys.get(i + 1)).thenCompose(reply -> commitAfter(member, reply)));
    }
    simulator.runForMs(20);
    assertThat(findQueueOrderCycle()).isNotEmpty();

    simulator.runForMs(MAX_CYCLE_AGE_MS - 20);

    assertThat(findQueueOrderCycle()).isEmpty();
    cluster.awaitReply(stalled.rollback());
    assertThat(commits).map(cluster::awaitReply).noneMatch(Reply.Failure.class::isInstance);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5})
  void holderPassesItsWaiterWhileThatIsOnAnotherCycle(int cycleLength) {
    // Lost nominations make one cycle last as long as a succession of overlapping ones does.
    cluster
        .getNetwork()
        .addFilter(envelope -> !(envelope.message() instanceof DetectorMessage.Nomination));
    cluster.awaitReply(beginTransaction(1, 1).readForUpdate(firstKey));
    SimTransaction holder = beginTransaction(2, 900);
    Key heldKey = cluster.findKey(1, "held");
    cluster.awaitReply(holder.readForUpdate(heldKey));
    List<Key> keys = new ArrayList<>();
    List<SimTransaction> cycle = new ArrayList<>();
    for (int i = 0; i < cycleLength; i++) {
      keys.add(cluster.findKey(1, "cycle" + i));
      cycle.add(beginTransaction(1 + cluster.getLeaderId(1) % 3, 100 + i));
      cluster.awaitReply(cycle.get(i).readForUpdate(keys.get(i)));
    }
    List<CompletableFuture<Reply>> reads = new ArrayList<>();
    reads.add(cycle.get(0).readForUpdate(firstKey, heldKey, keys.get(cycleLength - 1)));
    for (int i = 1; i < cycleLength; i++) {
      reads.add(cycle.get(i).readForUpdate(keys.get(i - 1)));
    }
    reads.add(holder.readKeys(firstKey));
    simulator.runForMs(MAX_CYCLE_AGE_MS - 20);

    Lock lock = observer.listTables().get(0).locks().findLock(firstKey);
    for (int elapsedMs = 0; elapsedMs < MAX_CYCLE_AGE_MS; elapsedMs += 20) {
      assertThat(lock.getHead().getOwner().getAge()).isEqualTo(900);
      simulator.runForMs(20);
    }
    assertThat(reads).noneMatch(CompletableFuture::isDone);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 50, 100, 150})
  void holderPassesItsWaiterInTheFirstPeriodAfterItStalls(int periodOffsetMs) {
    simulator.runForMs(periodOffsetMs);
    cluster.awaitReply(beginTransaction(1, 1).readForUpdate(firstKey));
    SimTransaction holder = beginTransaction(2, 900);
    Key heldKey = cluster.findKey(1, "held");
    cluster.awaitReply(holder.readKeys(heldKey));
    List<CompletableFuture<Reply>> reads =
        List.of(
            beginTransaction(3, 100).readForUpdate(firstKey, heldKey), holder.readKeys(firstKey));

    // A hold stalls within 100 ms, and the next period starts within 200 ms.
    simulator.runForMs(320);

    Lock lock = observer.listTables().get(0).locks().findLock(firstKey);
    assertThat(lock.getHead().getOwner().getAge()).isEqualTo(900);
    assertThat(reads).noneMatch(CompletableFuture::isDone);
  }

  private List<Object> findQueueOrderCycle() {
    QueueDependencies dependencies = new QueueDependencies();
    dependencies.sampleEdges(
        observer.listTables().stream()
            .flatMap(table -> table.locks().getContendedLocks().stream())
            .toList(),
        unused -> true,
        0);
    return dependencies.buildGraph(0).findCycle();
  }

  private static CompletableFuture<Reply> readAndCommit(SimTransaction transaction, Key... keys) {
    return transaction.readForUpdate(keys).thenCompose(reply -> commitAfter(transaction, reply));
  }

  private static CompletableFuture<Reply> commitAfter(SimTransaction transaction, Reply read) {
    return read instanceof Reply.Failure
        ? CompletableFuture.completedFuture(read)
        : transaction.commit();
  }

  private SimTransaction beginTransaction(int serverId, long age) {
    return cluster
        .openConnection(serverId)
        .beginTransaction(new TxnOptions(false, age, LockPlan.LONG_LOCK_TIMEOUT_MS, "age " + age));
  }
}
