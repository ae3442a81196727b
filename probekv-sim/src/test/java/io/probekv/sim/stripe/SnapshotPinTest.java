package io.probekv.sim.stripe;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.node.NodeSettings;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A shard leader's answers to resent pins, and to pins beyond its limit. */
final class SnapshotPinTest extends StripeFixture {
  private static final int CACHE_BYTES = 64 << 10;
  private static final int MAX_PIN_COUNT = 4096;
  private static final TxnId SCANNER = new TxnId(1, 0, 1, 1);
  private static final TxnId OTHER_SCANNER = new TxnId(1, 0, 1, 2);

  private final int shardId = getShardId(counter);
  private final int slot = counter.getSlot();
  private final List<Envelope> responses = new ArrayList<>();
  private final long timestamp;

  SnapshotPinTest() {
    super(3, 4, NodeSettings.DEFAULT.withStripes(MANUAL).withCacheBytes(CACHE_BYTES));
    assertThat(commit(createAdd(10))).isEqualTo(OK);
    restripe(3);
    // The coordinator does not know the scanners, and would report that they have ended.
    cluster
        .getNetwork()
        .withholdMessages(
            new ArrayList<>(), sent -> sent.message() instanceof ShardMessage.OwnerReport);
    cluster
        .getNetwork()
        .withholdMessages(
            responses,
            sent ->
                sent.message() instanceof CoordinatorMessage.Response response
                    && List.of(SCANNER, OTHER_SCANNER).contains(response.txnId()));
    ShardMessage.Call choice =
        new ShardMessage.ReadSnapshot(
            shardId, SCANNER, 0, ShardMessage.SnapshotMode.CHOOSE_TIMESTAMP, 1, List.of());
    timestamp = ((CoordinatorMessage.Completed) callLeader(choice)).timestamp();
  }

  @Test
  void resentPinSucceedsAfterTheCacheHasDroppedItsTimestamp() {
    CoordinatorMessage.Pinned first = (CoordinatorMessage.Pinned) callLeader(createPin(1, false));

    for (int i = 0; i < 24; i++) {
      Write filler =
          new Write.Put(cluster.findKey(shardId, "filler" + i), new byte[CACHE_BYTES / 4], 0);
      assertThat(commit(filler)).isEqualTo(OK);
      simulator.runForMs(100);
    }

    assertRejected(createPin(2, false), ErrorCode.UNAVAILABLE);
    assertThat(callLeader(createPin(1, false))).isEqualTo(first);
  }

  @Test
  void resentPinSucceedsAfterItsRetainedSnapshotWasDropped() {
    retainSnapshot();
    CoordinatorMessage.Pinned first = (CoordinatorMessage.Pinned) callLeader(createPin(1, true));

    sendToLeader(new ShardMessage.SetSnapshotLease(shardId, timestamp, false, 0, false));
    simulator.runForMs(500);

    assertRejected(createPin(2, true), ErrorCode.ABORTED);
    assertThat(callLeader(createPin(1, true))).isEqualTo(first);
  }

  @Test
  void resentPinListsAStripedCounterThatAnotherScanHasRetainedAsASum() {
    CoordinatorMessage.Pinned first = (CoordinatorMessage.Pinned) callLeader(createPin(1, false));
    assertThat(first.stripedKeys()).hasSize(1);

    retainSnapshot();

    assertThat(callLeader(createPin(1, false))).isEqualTo(first);
  }

  @Test
  void copiesThatWaitForOneCheckpointShareAPin() {
    sendToLeader(createPin(1, false));
    sendToLeader(createPin(1, false));
    simulator.runForMs(1000);

    assertThat(responses)
        .filteredOn(sent -> sent.message() instanceof CoordinatorMessage.Pinned)
        .hasSize(2);
    assertThat(getLeader(counter).getNode(shardId).getShardHost().getPinnedSnapshotCount()).isOne();
  }

  @Test
  void limitRefusesOnlyNewPinsAndEndsWithARelease() {
    for (int waitId = 1; waitId <= MAX_PIN_COUNT; waitId++) {
      sendToLeader(createPin(waitId, false));
    }
    simulator.runForMs(1000);
    ShardMessage.PinSnapshot excess = createPin(MAX_PIN_COUNT + 1, false);

    assertRejected(excess, ErrorCode.OVERLOADED);
    assertThat(callLeader(createPin(MAX_PIN_COUNT, false)))
        .isInstanceOf(CoordinatorMessage.Pinned.class);

    sendToLeader(new ShardMessage.ReleaseLocks(shardId, SCANNER));
    simulator.runForMs(10);
    assertThat(callLeader(excess)).isInstanceOf(CoordinatorMessage.Pinned.class);
  }

  @Test
  void scanThatEndsLeavesTheSnapshotOfAnotherWithItsTimestamp() {
    retainSnapshot(1);
    retainSnapshot(2);

    sendToLeader(new ShardMessage.SetSnapshotLease(shardId, timestamp, false, 1, false));
    simulator.runForMs(500);

    assertThat(callLeader(createPin(1, true))).isInstanceOf(CoordinatorMessage.Pinned.class);
  }

  @Test
  void lastQuarterOfThePinsIsForConnectionsWithFew() {
    int pinCount = MAX_PIN_COUNT * 3 / 4 + 1;
    for (int waitId = 1; waitId <= pinCount; waitId++) {
      sendToLeader(createPin(waitId, false));
    }
    simulator.runForMs(1000);

    assertRejected(
        new ShardMessage.PinSnapshot(
            shardId, SCANNER, pinCount + 1, timestamp, slot, slot + 1, false, 1500, false),
        ErrorCode.OVERLOADED);
    assertThat(callLeader(createPin(pinCount + 2, false)))
        .isInstanceOf(CoordinatorMessage.Pinned.class);
  }

  private ShardMessage.PinSnapshot createPin(int waitId, boolean isResumed) {
    return new ShardMessage.PinSnapshot(
        shardId, SCANNER, waitId, timestamp, slot, slot + 1, isResumed);
  }

  private void retainSnapshot() {
    retainSnapshot(0);
  }

  private void retainSnapshot(long leaseId) {
    List<byte[]> sums = List.of("10".getBytes(StandardCharsets.UTF_8));
    ShardMessage.Call retention =
        new ShardMessage.RetainSnapshot(
            shardId, OTHER_SCANNER, 1, timestamp, slot, slot + 1, List.of(counter), sums, leaseId);
    assertThat(callLeader(retention)).isInstanceOf(CoordinatorMessage.Completed.class);
  }

  private void assertRejected(ShardMessage.Call call, ErrorCode expected) {
    assertThat(callLeader(call))
        .isInstanceOfSatisfying(
            CoordinatorMessage.Rejected.class,
            rejected -> assertThat(rejected.code()).isEqualTo(expected));
  }

  private CoordinatorMessage.Response callLeader(ShardMessage.Call call) {
    responses.clear();
    sendToLeader(call);
    simulator.runUntil("the response to " + call, 2000, () -> !responses.isEmpty());
    return (CoordinatorMessage.Response) responses.get(0).message();
  }

  private void sendToLeader(ShardMessage message) {
    cluster.getNetwork().deliverMessage(new Envelope(1, cluster.getLeaderId(shardId), message));
  }
}
