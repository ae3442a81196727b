package io.probekv.server.bootstrap;

import io.probekv.protocol.cluster.ClusterMap;

/**
 * A server's identity in its cluster.
 *
 * @param isBootstrapping whether this process creates the groups of {@code map}
 */
public record Assignment(
    int serverId, int clusterVersion, ClusterMap map, boolean isBootstrapping) {}
