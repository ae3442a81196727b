package io.probekv.sim.shard;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.core.runtime.HybridClock;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.ValueTable;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.core.storage.Store;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.Vote;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.sim.SimNetwork;
import io.probekv.sim.Simulator;
import io.probekv.sim.disk.SimDisk;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LoggedTransactionsTest {
  private static final Key KEY = Key.of("counter");
  private static final int COMMIT_COUNT = 5000;

  private final ShardState state = openState();

  @Test
  void findsEachCommitAmongThoseOfOtherCoordinatorsWithItsStartTimestamp() {
    for (int i = 0; i < COMMIT_COUNT; i++) {
      applyEntry(createPrepare(i % 2, 2L * (COMMIT_COUNT - i / 2), 2L * COMMIT_COUNT + i, 1));
    }

    for (int i = 0; i < COMMIT_COUNT; i++) {
      long startTimestamp = 2L * (COMMIT_COUNT - i / 2);
      assertThat(findVote(i % 2, startTimestamp))
          .isEqualTo(new Vote.Committed(2L * COMMIT_COUNT + i));
      assertThat(findVote(i % 2, startTimestamp - 1)).isNull();
    }
  }

  @Test
  void prepareThatWaitsStopsReferringToItsLogEntry() {
    ShardCommand.Prepare prepare = createPrepare(1, 10, 20, 1, 2);
    byte[] entry = applyEntry(prepare);
    for (int tick = 0; tick < 10; tick++) {
      state.getTransactions().detachWaitingPrepares();
    }

    Arrays.fill(entry, (byte) 0);
    applyEntry(new ShardCommand.Outcome(prepare.txnId(), 30));

    assertThat(state.getData().viewLatest(KEY).copyValue()).asString().isEqualTo("7");
  }

  private Vote findVote(long incarnation, long startTimestamp) {
    return state.getTransactions().findVote(new TxnId(1, 0, incarnation, 0), startTimestamp);
  }

  private byte[] applyEntry(ShardCommand command) {
    byte[] entry = ShardCommand.Batch.CODEC.encode(new ShardCommand.Batch(List.of(command)));
    state.applyCommand(ShardCommand.Batch.decodeEntry(entry).commands().get(0), 1, 0);
    return entry;
  }

  private static ShardCommand.Prepare createPrepare(
      long incarnation, long startTimestamp, long timestamp, int... participants) {
    return new ShardCommand.Prepare(
        new TxnId(1, 0, incarnation, timestamp),
        0,
        startTimestamp,
        timestamp,
        ShardCommand.Prepare.NO_SHARD_TIME,
        participants,
        WriteList.copyOf(List.of(new Write.Add(KEY, 7, Write.NO_FLOOR))),
        List.of(),
        List.of(),
        List.of(),
        0);
  }

  private static ShardState openState() {
    Simulator simulator = new Simulator(1);
    SimDisk disk = new SimDisk(simulator);
    disk.open(new SimNetwork(simulator).startProcess(1, 1));
    Store store = disk.getStore(0);
    store.write(ShardState.createInitialState(1, 0, Key.SLOT_COUNT), () -> {});
    simulator.runForMs(50);
    return new ShardState(
        1,
        new KeyLoader(store, new ValueTable(1 << 20), new SimpleMeterRegistry(), () -> 0),
        new HybridClock(() -> 0),
        () -> 0,
        keyCount -> {},
        ClusterVersions::getNewestSupported);
  }
}
