package io.probekv.server.storage;

/** The cluster and server that a data directory belongs to. */
public record ServerIdentity(long clusterId, int serverId) {}
