package io.probekv.protocol.cluster;

/**
 * The users' data in one replica's store.
 *
 * @param sizeBytes the keys and values with their headers, and a share of the indexes if estimated
 * @param isEstimated false if every key was counted
 */
public record ShardSize(long keyCount, long sizeBytes, boolean isEstimated) {}
