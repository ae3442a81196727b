package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.deadlock.ShardDetector;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.LockTable;
import io.probekv.protocol.Key;
import io.probekv.protocol.LockMode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.Shortcut;
import io.probekv.protocol.peer.Shortcut.LockId;
import io.probekv.sim.SimLoop;
import io.probekv.sim.Simulator;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Probes must not saturate a loop, and shortcuts must find cycles on one that is saturated. */
class SaturationTest {
  private static final int TRANSACTION_COUNT = 200;
  private static final int KEYS_PER_REQUEST = 20;
  private static final int KEY_COUNT = 800;

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void denseWaitGraphCostsFewerProbesThanItHasWaits(int seed) {
    DeadlockFixture fixture = DeadlockFixture.createWithFixedLeaders(seed);
    List<?> probes =
        fixture
            .cluster
            .getNetwork()
            .recordMessages(envelope -> envelope.message() instanceof DetectorMessage.HolderProbe);
    List<ScriptedTransaction> transactions =
        Stream.generate(fixture::beginTransaction).limit(TRANSACTION_COUNT).toList();
    transactions.stream()
        .map(transaction -> transaction.lockShared(drawKeys(fixture)))
        .toList()
        .forEach(fixture::awaitGrant);

    List<CompletableFuture<Reply>> reads =
        transactions.stream().map(next -> next.lockExclusive(drawKeys(fixture))).toList();

    assertThat(fixture.awaitFirstGrant(reads)).isLessThan(2000);
    assertThat(probes.size()).isLessThan(TRANSACTION_COUNT * KEYS_PER_REQUEST);
  }

  @Test
  void denseComponentSearchFindsACycleWhoseShortcutsArriveInDifferentLongTurns() {
    int memberCount = 3;
    int turnMs = 160;
    Simulator simulator = new Simulator(1);
    SimLoop loop = SimLoop.startIsolatedLoop(simulator, 1);
    // The counter's table stays empty, and only serves as the dense component's collector.
    StalledCounter host = new StalledCounter();
    LockTable<LockOwner> table = new LockTable<>(loop, host);
    ShardDetector detector = new ShardDetector(loop, 1, table, host);
    List<PeerMessage> messages = new ArrayList<>();
    loop.setMessageHandler((from, message) -> messages.add(message));
    List<LockId> locks =
        IntStream.rangeClosed(1, memberCount)
            .mapToObj(serial -> new LockId(1, 1, table.getEpoch(), serial, false))
            .toList();

    for (int turn = 0; turn < 2000 / turnMs; turn++) {
      int index = turn % memberCount;
      LockId source = locks.get(index);
      var hold = new Shortcut.StalledHold(new TxnId(1, 0, 1, index), index, LockMode.EXCLUSIVE);
      LockId target = locks.get((index + 1) % memberCount);
      var step = new Shortcut.Step(hold, index, 2, index, LockMode.EXCLUSIVE, true, target);
      List<Shortcut> shortcuts = List.of(new Shortcut(turn, source, List.of(step)));
      detector.handleMessage(
          1,
          new DetectorMessage.DenseComponentPart(
              source, source, source, 0, 0, List.of(), shortcuts));
      detector.tick();
      simulator.runForMs(turnMs);
    }

    assertThat(messages).hasAtLeastOneElementOfType(DetectorMessage.Nomination.class);
  }

  private static Key[] drawKeys(DeadlockFixture fixture) {
    return LockingLoad.drawKeys(fixture.simulator.getRandom(), KEYS_PER_REQUEST, KEY_COUNT);
  }
}
