package io.probekv.core.shard.leader;

import io.probekv.core.collection.LazyLists;
import io.probekv.core.shard.data.KeyLoader;
import io.probekv.core.shard.data.ShardData;
import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.KeyView;
import io.probekv.protocol.Limits;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.peer.ShardMessage;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Brings the keys of a leader's requests into the cache, and then checks that it may still serve
 * them.
 */
public final class CallLoader {
  /** How a load ends. */
  public enum Result {
    LOADED,
    OVERLOADED,
    OVERSIZED,
    SLOTS_MOVED,
    LEADERSHIP_LOST
  }

  private final LeaderContext context;
  private final ShardData data;
  private final WriteCursor cursor = new WriteCursor();

  public CallLoader(LeaderContext context) {
    this.context = context;
    this.data = context.state.getData();
  }

  /**
   * Returns the keys of {@code call} that must be loaded. That includes those which it overwrites,
   * because open snapshots need their values.
   */
  public List<Key> findUncachedKeys(ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Acquire acquire) {
      return findUncachedKeys(acquire.keys());
    }
    ShardMessage.Prepare prepare = (ShardMessage.Prepare) call;
    List<Key> candidates = List.of();
    for (int i = 0; i < prepare.conditions().size(); i++) {
      candidates = appendIfUncached(candidates, prepare.conditions().get(i).key());
    }
    for (cursor.reset(prepare.writes()); cursor.next(); ) {
      candidates = appendIfUncached(candidates, cursor);
    }
    return candidates.isEmpty() ? candidates : data.findUncachedKeys(candidates);
  }

  /** Returns those of {@code keys} that must be loaded. Without any, it allocates nothing. */
  public List<Key> findUncachedKeys(List<Key> keys) {
    List<Key> candidates = List.of();
    for (int i = 0; i < keys.size(); i++) {
      candidates = appendIfUncached(candidates, keys.get(i));
    }
    return candidates.isEmpty() ? candidates : data.findUncachedKeys(candidates);
  }

  private List<Key> appendIfUncached(List<Key> keys, KeyView key) {
    return data.tryCache(key) ? keys : LazyLists.appendElement(keys, key.toKey());
  }

  /**
   * Loads up to {@code maxBytes} of {@code keys}, for a request whose highest slot is {@code
   * maxSlot}. Only {@code OVERLOADED} is reported inside this call, and a closed replica reports
   * nothing.
   */
  public void loadKeys(List<Key> keys, int maxSlot, int maxBytes, Consumer<Result> onEnded) {
    KeyLoader keyLoader = context.environment.keyLoader;
    if (keyLoader.isOverloaded(keys.size())) {
      onEnded.accept(Result.OVERLOADED);
    } else {
      keyLoader.loadKeys(
          data,
          keys,
          maxBytes,
          isComplete -> onEnded.accept(revalidateRequest(maxSlot, isComplete)));
    }
  }

  /**
   * Loads {@code keys} of {@code call}, and redirects it if the leadership has ended by then.
   * Otherwise it runs one of the callbacks if the call still {@code isPending}, which is evaluated
   * once.
   */
  public void loadCallKeys(
      ShardMessage.Call call,
      List<Key> keys,
      int maxSlot,
      BooleanSupplier isPending,
      Runnable onLoaded,
      BiConsumer<ErrorCode, String> onRefused) {
    int maxBytes =
        call.truncatesValues() ? Limits.MAX_TRUNCATED_LOAD_BYTES : Limits.MAX_REPLY_BYTES;
    loadKeys(
        keys,
        maxSlot,
        maxBytes,
        result -> {
          if (result == Result.LEADERSHIP_LOST) {
            context.environment.redirectCall(call);
            return;
          }
          if (!isPending.getAsBoolean()) {
            return;
          }
          if (result == Result.OVERLOADED) {
            onRefused.accept(ErrorCode.OVERLOADED, "has too many reads waiting for its disk");
          } else if (result == Result.SLOTS_MOVED) {
            onRefused.accept(ErrorCode.UNAVAILABLE, context.environment.reportMovedSlots(call));
          } else if (result == Result.LOADED || call instanceof ShardMessage.Prepare) {
            // A prepare returns no values, and loads the rest of its conditions under its locks.
            onLoaded.run();
          } else {
            onRefused.accept(ErrorCode.ERR, ShardEnvironment.describeOversizedRead(maxBytes));
          }
        });
  }

  private Result revalidateRequest(int maxSlot, boolean isComplete) {
    if (context.log.isClosed()) {
      return Result.LEADERSHIP_LOST;
    }
    if (!isComplete) {
      return Result.OVERSIZED;
    }
    return maxSlot < context.getEndSlot() ? Result.LOADED : Result.SLOTS_MOVED;
  }
}
