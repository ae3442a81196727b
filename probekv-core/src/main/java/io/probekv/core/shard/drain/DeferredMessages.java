package io.probekv.core.shard.drain;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * The messages that a replica holds back during a leadership transfer, so that their senders need
 * no timeout to find the new leader.
 */
public final class DeferredMessages {
  private static final long MAX_BYTES = 16 << 20;
  private static final int MESSAGE_OVERHEAD_BYTES = 512;

  public record Entry(int senderId, ShardMessage message) {}

  private final Loop loop;
  private final BooleanSupplier isTransferring;
  private final Consumer<Entry> receiver;
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();
  private long sizeBytes;

  public DeferredMessages(Loop loop, BooleanSupplier isTransferring, Consumer<Entry> receiver) {
    this.loop = loop;
    this.isTransferring = isTransferring;
    this.receiver = receiver;
  }

  /** Returns false if the queue is full. */
  public boolean tryDefer(int senderId, ShardMessage message) {
    if (sizeBytes >= MAX_BYTES) {
      return false;
    }
    if (entries.isEmpty()) {
      loop.schedule(1, this::pollTransfer);
    }
    entries.add(new Entry(senderId, message));
    sizeBytes += MESSAGE_OVERHEAD_BYTES + computePayloadBytes(message);
    return true;
  }

  public void deliverIfTransferEnded() {
    if (entries.isEmpty() || isTransferring.getAsBoolean()) {
      return;
    }
    while (!entries.isEmpty()) {
      receiver.accept(entries.remove());
    }
    sizeBytes = 0;
  }

  private void pollTransfer() {
    deliverIfTransferEnded();
    if (!entries.isEmpty()) {
      loop.schedule(1, this::pollTransfer);
    }
  }

  private static long computePayloadBytes(ShardMessage message) {
    if (message instanceof ShardMessage.Prepare prepare) {
      return prepare.writes().stream().mapToLong(Write::getSizeBytes).sum();
    }
    if (message instanceof ShardMessage.Acquire acquire) {
      return computeKeyBytes(acquire.keys());
    }
    return message instanceof ShardMessage.ReadSnapshot read ? computeKeyBytes(read.keys()) : 0;
  }

  private static long computeKeyBytes(List<Key> keys) {
    return keys.stream().mapToLong(key -> key.getBytes().length).sum();
  }
}
