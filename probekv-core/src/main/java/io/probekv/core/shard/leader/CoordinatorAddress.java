package io.probekv.core.shard.leader;

/** The server and event loop of one coordinator. */
public record CoordinatorAddress(int serverId, int loopIndex) {}
