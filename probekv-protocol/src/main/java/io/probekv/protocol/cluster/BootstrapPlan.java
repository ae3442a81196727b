package io.probekv.protocol.cluster;

import java.util.List;

/**
 * The first map of a cluster, with the processes that may create its groups.
 *
 * @param nonces one per server of {@code map}. A process draws its nonce at start and keeps it only
 *     in memory, so a server that was wiped or restored later can never bootstrap a group again.
 */
public record BootstrapPlan(ClusterMap map, List<Long> nonces) {}
