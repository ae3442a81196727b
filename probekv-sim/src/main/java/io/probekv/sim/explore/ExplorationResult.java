package io.probekv.sim.explore;

/**
 * Totals of one or more scenarios.
 *
 * @param abortCount distinct steps that aborted a victim, each checked against the true graph
 * @param blockedStateCount states with an unfinished transaction and no message in flight, which
 *     need the timers
 * @param maxTimerRoundCount the most timer periods that such a state needed until every transaction
 *     had finished
 * @param truncatedScenarioCount scenarios that reached the state limit, and so were not exhausted
 */
public record ExplorationResult(
    int scenarioCount,
    int truncatedScenarioCount,
    long stateCount,
    long abortCount,
    long blockedStateCount,
    int maxTimerRoundCount) {
  ExplorationResult mergeWith(ExplorationResult other) {
    return new ExplorationResult(
        scenarioCount + other.scenarioCount,
        truncatedScenarioCount + other.truncatedScenarioCount,
        stateCount + other.stateCount,
        abortCount + other.abortCount,
        blockedStateCount + other.blockedStateCount,
        Math.max(maxTimerRoundCount, other.maxTimerRoundCount));
  }
}
