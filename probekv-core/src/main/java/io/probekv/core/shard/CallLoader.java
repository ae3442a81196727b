package io.probekv.core.shard;

import io.probekv.core.shard.data.ShardData;
import io.probekv.protocol.Condition;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.ShardMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/** Brings the keys of a leader's calls into the cache before they are used. */
final class CallLoader {
  private final LeaderContext context;
  private final ShardData data;

  CallLoader(LeaderContext context) {
    this.context = context;
    this.data = context.state.getData();
  }

  /**
   * Returns the keys of {@code call} that must be loaded. That includes those which it overwrites,
   * because open snapshots need their values.
   */
  List<Key> findUncachedKeys(ShardMessage.LockingCall call) {
    if (call instanceof ShardMessage.Acquire acquire) {
      return data.findUncachedKeys(acquire.keys());
    }
    ShardMessage.Prepare prepare = (ShardMessage.Prepare) call;
    List<Key> keys = new ArrayList<>(prepare.conditions().size() + prepare.writes().size());
    for (Condition condition : prepare.conditions()) {
      keys.add(condition.key());
    }
    for (Write write : prepare.writes()) {
      keys.add(write.key());
    }
    return data.findUncachedKeys(keys);
  }

  /**
   * Loads {@code keys} of {@code call}, and runs one of the callbacks unless the leadership ends
   * first. Only {@code onRefused} may run inside this call.
   */
  void loadKeys(
      ShardMessage.Call call,
      List<Key> keys,
      Runnable onLoaded,
      BiConsumer<ErrorCode, String> onRefused) {
    if (context.environment.keyLoader.isOverloaded(keys.size())) {
      onRefused.accept(ErrorCode.OVERLOADED, "has too many reads waiting for its disk");
      return;
    }
    int maxBytes =
        call.truncatesValues() ? Limits.MAX_TRUNCATED_LOAD_BYTES : Limits.MAX_REPLY_BYTES;
    context.environment.keyLoader.loadKeys(
        data,
        keys,
        maxBytes,
        isComplete -> {
          if (context.log.isClosed()) {
            context.environment.redirectCall(call);
          } else if (isComplete
              || (call instanceof ShardMessage.Prepare prepare && hasCachedConditions(prepare))) {
            onLoaded.run();
          } else {
            onRefused.accept(ErrorCode.ERR, ShardEnvironment.describeOversizedRead(maxBytes));
          }
        });
  }

  /** A prepare reads only the keys of its conditions, which are loaded first. */
  private boolean hasCachedConditions(ShardMessage.Prepare prepare) {
    return data.findUncachedKeys(prepare.conditions().stream().map(Condition::key).toList())
        .isEmpty();
  }
}
