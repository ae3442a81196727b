package io.probekv.protocol;

/**
 * A deadlock that a coordinator resolved.
 *
 * @param resolvedAtMs the Unix time at which validation ended
 * @param durationMs how long the most recent wait of the cycle had lasted when it was validated
 */
public record DeadlockReport(long resolvedAtMs, long durationMs, DeadlockCycle cycle) {}
