package io.probekv.core.placement.planner;

import io.probekv.protocol.cluster.ShardInfo;

/** Starts a load-driven action, adds it to the plan's load model, and starts its cooldowns. */
record ActionStarter(ActionTable actions, LoadModel load) {
  void startTransfer(ShardInfo shard, int receiverId, String reason) {
    startAction(
        shard,
        shard.leaderHint(),
        receiverId,
        () -> actions.startTransfer(shard, receiverId, reason));
  }

  void startMove(ShardInfo shard, int senderId, int receiverId, String cause, String reason) {
    startAction(
        shard,
        senderId,
        receiverId,
        () -> actions.startReplacement(shard, senderId, receiverId, cause, reason));
  }

  private void startAction(ShardInfo shard, int senderId, int receiverId, Runnable start) {
    load.applyAction(shard, start);
    actions.startCooldown(shard.id(), senderId, receiverId);
  }
}
