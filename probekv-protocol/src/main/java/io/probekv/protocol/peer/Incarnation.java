package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Fixed;

/**
 * One history of a server's replica, during which its disk has kept everything that it synced.
 *
 * @param number orders the replica's incarnations; 0 until its first recovery
 * @param continuityId identifies the history; it survives only a restart with a provably current
 *     disk
 */
public record Incarnation(int serverId, long number, @Fixed long continuityId) {}
