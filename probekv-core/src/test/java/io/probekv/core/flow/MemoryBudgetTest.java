package io.probekv.core.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.PeerMessage;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import org.junit.jupiter.api.Test;

final class MemoryBudgetTest {
  private static final long LIMIT_BYTES = 16 << 20;
  private final List<MemoryBudget> views = MemoryBudget.createViews(LIMIT_BYTES, 2);
  private final MemoryBudget memory = views.get(0);

  @Test
  void largerHoldersAreRefusedFirstOnEveryLoop() {
    assertThat(listAdmittedSizes()).containsExactly(1 << 10, 64 << 10, 9 << 20);
    views.get(1).chargeBytes(LIMIT_BYTES / 2);
    assertThat(listAdmittedSizes()).containsExactly(1 << 10, 64 << 10);
    views.get(1).chargeBytes(LIMIT_BYTES / 4);
    assertThat(listAdmittedSizes()).containsExactly(1 << 10);
    views.get(1).chargeBytes(LIMIT_BYTES / 4);
    assertThat(listAdmittedSizes()).isEmpty();
    memory.releaseBytes(LIMIT_BYTES);
    assertThat(views).extracting(MemoryBudget::getUsedBytes).containsOnly(0L);
  }

  @Test
  void largeTransactionIsRefusedOnlyForTheBytesOfOthers() {
    long heldBytes = LIMIT_BYTES / 2;
    memory.chargeBytes(heldBytes);
    assertThat(memory.findRefusal(heldBytes, 1 << 20)).isNull();
    assertThat(memory.findRefusal(0, 1 << 20)).startsWith("has no memory");
    memory.chargeBytes(LIMIT_BYTES / 2);
    assertThat(memory.findRefusal(heldBytes, 1 << 20)).startsWith("has no memory");
  }

  @Test
  void transactionIsNotRefusedForItsOwnChargesOnOtherLoops() {
    TxnId txnId = new TxnId(1, 0, 1, 1);
    MemoryCharge charge = new MemoryCharge(views.get(1), txnId);
    charge.setBytes(LIMIT_BYTES * 3 / 4);
    assertThat(memory.findRefusal(txnId, 0, 1 << 20)).isNull();
    assertThat(memory.findRefusal(new TxnId(1, 0, 1, 2), 0, 1 << 20)).startsWith("has no memory");

    charge.setBytes(0);
    memory.chargeBytes(LIMIT_BYTES * 3 / 4);
    assertThat(memory.findRefusal(txnId, 0, 1 << 20)).startsWith("has no memory");
  }

  @Test
  void fullQueueDropsCallsBeforeRaftAndAbortMessages() {
    TxnId txnId = new TxnId(1, 0, 1, 1);
    PeerMessage call = new ShardMessage.AwaitDependencies(1, txnId, 1, 1);
    List<PeerMessage> messages =
        List.of(
            call,
            new RaftMessage.TimeoutNow(1, 1),
            new ShardMessage.Cancel(1, txnId, 1, 1),
            new ShardMessage.ReleaseLocks(1, txnId));
    assertThat(messages).noneMatch(message -> DropPolicy.shouldDrop(message, 1 << 20, memory));
    assertThat(messages)
        .filteredOn(message -> DropPolicy.shouldDrop(message, LIMIT_BYTES / 4, memory))
        .containsExactly(call);
    assertThat(messages).allMatch(message -> DropPolicy.shouldDrop(message, LIMIT_BYTES, memory));
  }

  private List<Integer> listAdmittedSizes() {
    return List.of(1 << 10, 64 << 10, 9 << 20).stream().filter(memory::hasRoomFor).toList();
  }
}
