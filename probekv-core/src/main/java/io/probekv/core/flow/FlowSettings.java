package io.probekv.core.flow;

/**
 * The settings of load control, which docs/load-control.md describes. All must be positive. They
 * affect throughput and latency, never an answer, so the fault simulation draws them at random.
 *
 * @param startsPerMs a coordinator's start rate at a queueing delay of 1 ms
 * @param startWaitMs the longest wait for a start in lasting overload
 * @param permitWaitMs the longest wait for a permit in lasting overload
 * @param burstWaitMs the longest wait for either in a burst; it must exceed an election
 * @param maxBurstMs a backlog that lasts longer is overload; it must exceed a failover's backlog
 * @param minBacklogLength a shorter queue is no backlog, because on slow links it is old anyway
 * @param overloadedDelayMs the queueing delay above which a shard's unanswered prepares are limited
 * @param minClusterPrepares the least such limit, summed over all coordinators
 * @param maxPrepares the most undecided prepares and unapplied commands of one loop's leaders
 * @param blockedShare the share of permit holders that wait for a lock at the peak of throughput
 * @param stallMs a lock without a handover for this long is stalled
 * @param slowLockWaitMs a lock wait from this length on counts against its label
 * @param retryDelayMs the least retry delay of {@code OVERLOADED}
 */
public record FlowSettings(
    double startsPerMs,
    int startWaitMs,
    int permitWaitMs,
    int burstWaitMs,
    int maxBurstMs,
    int minBacklogLength,
    int overloadedDelayMs,
    int minClusterPrepares,
    int maxPrepares,
    double blockedShare,
    int stallMs,
    int slowLockWaitMs,
    int retryDelayMs) {
  public static final FlowSettings DEFAULT =
      new FlowSettings(128, 15, 100, 1500, 4000, 128, 20, 512, 65_536, 0.22, 200, 1000, 20);
}
