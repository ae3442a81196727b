package io.probekv.server.loop;

import io.probekv.core.flow.DropPolicy;
import io.probekv.protocol.peer.PeerMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Messages and tasks for one loop, in the order in which they were added. */
final class MessageBatch {
  /** What more messages need would leave the CPU's cache again before their delivery. */
  private static final int PREFETCH_ITEM_COUNT = 32;

  /** Reading the clock after every message would cost a percent of the loop. */
  private static final int YIELD_ITEM_COUNT = 4;

  private final List<Object> items = new ArrayList<>();
  private final IntArrayList senderIds = new IntArrayList();
  private final LongArrayList epochIds = new LongArrayList();

  /** The cost of the messages, in a batch for another loop. */
  long sizeBytes;

  /** A negative {@code senderId} is the negated id of the server to send {@code message} to. */
  void addMessage(int senderId, long epochId, PeerMessage message) {
    epochIds.add(epochId);
    items.add(message);
    senderIds.add(senderId);
  }

  void addTask(Runnable task) {
    items.add(task);
    senderIds.add(0);
    epochIds.add(0);
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /**
   * Delivers the current items and removes them. Items added meanwhile stay for the next call. It
   * drops a message that was added in another cluster epoch than that of {@code loop}. {@code
   * prefetcher} sees each group of items just before its delivery. Returns the number of messages
   * that it dropped because the turn was too long.
   */
  int deliverTo(
      TurnLoop loop,
      TurnLoop.MessageHandler receiver,
      TurnLoop.MessageHandler network,
      Consumer<List<?>> prefetcher) {
    int itemCount = items.size();
    int droppedCount = 0;
    long workMs = 0;
    for (int i = 0; i < itemCount; i++) {
      if (i % PREFETCH_ITEM_COUNT == 0) {
        workMs = loop.measureWorkMs();
        if (workMs < DropPolicy.MAX_CALL_WORK_MS) {
          prefetcher.accept(items.subList(i, Math.min(itemCount, i + PREFETCH_ITEM_COUNT)));
        }
      }
      int senderId = senderIds.getInt(i);
      if (senderId == 0) {
        ((Runnable) items.get(i)).run();
      } else if (senderId > 0 && DropPolicy.shouldShed((PeerMessage) items.get(i), workMs)) {
        droppedCount++;
      } else if (epochIds.getLong(i) == loop.getEpochId()) {
        (senderId < 0 ? network : receiver)
            .handleMessage(Math.abs(senderId), (PeerMessage) items.get(i));
      }
      if (i % YIELD_ITEM_COUNT == 0) {
        loop.yieldToUrgentWork();
      }
    }
    items.subList(0, itemCount).clear();
    senderIds.removeElements(0, itemCount);
    epochIds.removeElements(0, itemCount);
    return droppedCount;
  }
}
