package io.probekv.core.shard.drain;

import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The messages that a replica holds back during a leadership transfer, so that their senders need
 * no timeout to find the new leader.
 */
public final class DeferredMessages {
  private static final long MAX_BYTES = 16 << 20;

  public record Entry(int senderId, ShardMessage message) {}

  private final Loop loop;
  private final BooleanSupplier isTransferring;
  private final Consumer<Entry> receiver;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private final MemoryCharge charge;

  public DeferredMessages(Loop loop, BooleanSupplier isTransferring, Consumer<Entry> receiver) {
    this.loop = loop;
    charge = new MemoryCharge(loop.getMemory());
    this.isTransferring = isTransferring;
    this.receiver = receiver;
  }

  /** Returns false if the queue is full. */
  public boolean tryDefer(int senderId, ShardMessage message) {
    long costBytes = Costs.estimateMessage(message);
    if (charge.getBytes() >= MAX_BYTES || !loop.getMemory().hasRoomFor(costBytes)) {
      return false;
    }
    if (entries.isEmpty()) {
      loop.schedule(1, this::pollTransfer);
    }
    entries.add(new Entry(senderId, message));
    charge.addBytes(costBytes);
    return true;
  }

  public void deliverIfTransferEnded() {
    if (entries.isEmpty() || isTransferring.getAsBoolean()) {
      return;
    }
    charge.setBytes(0);
    while (!entries.isEmpty()) {
      receiver.accept(entries.remove());
    }
  }

  private void pollTransfer() {
    deliverIfTransferEnded();
    if (!entries.isEmpty()) {
      loop.schedule(1, this::pollTransfer);
    }
  }
}
