package io.probekv.core.shard;

/** The server and event loop of one coordinator. */
record CoordinatorAddress(int serverId, int loopIndex) {}
