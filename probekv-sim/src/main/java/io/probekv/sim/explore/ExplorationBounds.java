package io.probekv.sim.explore;

import java.util.Set;

/**
 * Each execution has at most {@code faultCount} events of the kinds in {@code faults}, at any
 * points.
 *
 * @param maxStateCount the limit for one scenario, which bounds memory
 */
public record ExplorationBounds(Set<FaultKind> faults, int faultCount, int maxStateCount) {
  /** An event other than the delivery of a message. */
  public enum FaultKind {
    /** A client rolls back an active transaction. */
    ROLLBACK,
    /** A shard times out a queued request, before its coordinator knows. */
    LOCK_TIMEOUT,
    /** A detector message is lost. */
    LOSS,
    /** A detector message is delivered twice. */
    DUPLICATE,
    /** One component's refresh period passes while messages are in flight. */
    TIMER,
    /** A planted bug: a failed check of a waiter's coordinator is delivered as a success. */
    FORGED_CHECK
  }
}
