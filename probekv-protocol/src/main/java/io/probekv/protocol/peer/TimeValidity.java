package io.probekv.protocol.peer;

/**
 * What the receiver of a clock reading needs to decide whether that time is current.
 *
 * @param generation the latest cold start that the sender knows of
 * @param unconfirmedMicros the sender's time if it may have been suspended, or else 0
 * @param interruptionCount how often the sender's process has lost the time, or was paused without
 *     it
 * @param requesterInterruptionCount the {@code interruptionCount} of the request that this reading
 *     answers, or 0
 */
public record TimeValidity(
    long generation,
    long unconfirmedMicros,
    int interruptionCount,
    int requesterInterruptionCount) {}
