package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Fixed;

/**
 * The header of a probe. On a lock request it starts a probe if the request is queued.
 *
 * @param probeId a random number; each transaction forwards a probe once
 * @param priority the probe passes only to holders whose age is at most this value
 * @param startedAtMs the Unix time of its start; clock skew affects only how soon long cycles are
 *     found
 */
public record ProbeAttachment(@Fixed long probeId, @Fixed long priority, long startedAtMs) {}
