package io.probekv.core.shard.environment;

import io.probekv.protocol.peer.ShardMessage;
import org.jspecify.annotations.Nullable;

/** One part of a shard's leader. It exists for one uninterrupted period of leadership. */
public interface LeaderComponent {
  /** Returns the type of the messages that this component alone receives, or null for none. */
  default @Nullable Class<? extends ShardMessage> getMessageFamily() {
    return null;
  }

  /** {@code message} is an instance of {@link #getMessageFamily}. */
  default void handleMessage(int senderId, ShardMessage message) {
    throw new IllegalArgumentException(getClass().getSimpleName() + " cannot handle " + message);
  }

  /** Runs at each tick of the shard. */
  default void tick() {}

  /** Runs once when the leadership ends, after the command log has closed. */
  default void close() {}
}
