package io.probekv.server.loop;

import io.probekv.protocol.peer.PeerMessage;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;

/** Messages and tasks for one loop, in the order in which they were added. */
final class MessageBatch {
  private final List<Object> items = new ArrayList<>();
  private final IntArrayList senderIds = new IntArrayList();

  /** The cost of the messages, in a batch for another loop. */
  long sizeBytes;

  /** A negative {@code senderId} is the negated id of the server to send {@code message} to. */
  void addMessage(int senderId, PeerMessage message) {
    items.add(message);
    senderIds.add(senderId);
  }

  void addTask(Runnable task) {
    items.add(task);
    senderIds.add(0);
  }

  boolean isEmpty() {
    return items.isEmpty();
  }

  /** Returns the messages and tasks, which the caller must not modify. */
  List<?> getItems() {
    return items;
  }

  /** Delivers the current items and removes them. Items added meanwhile stay for the next call. */
  void deliverTo(ServerLoop.MessageHandler receiver, ServerLoop.MessageHandler network) {
    int itemCount = items.size();
    for (int i = 0; i < itemCount; i++) {
      int senderId = senderIds.getInt(i);
      if (senderId == 0) {
        ((Runnable) items.get(i)).run();
      } else if (senderId < 0) {
        network.handleMessage(-senderId, (PeerMessage) items.get(i));
      } else {
        receiver.handleMessage(senderId, (PeerMessage) items.get(i));
      }
    }
    items.subList(0, itemCount).clear();
    senderIds.removeElements(0, itemCount);
  }
}
