package io.probekv.core.replication.context;

import java.util.HashMap;
import java.util.Map;

/**
 * Ranks a loop's followers by their mean append latency. All of the loop's leaders use this one
 * ranking, so those with the same followers prefer the same one, and their appends share packets.
 */
public final class FollowerRanking {
  private static final long WINDOW_MICROS = 2_000_000;

  /** A deferred follower is sampled this often, so no sample represents a longer interval. */
  private static final long MAX_WEIGHT_MICROS = Timeouts.HEARTBEAT_MS * 1000L;

  /**
   * Scales the latency of a follower that is preferred already. Its connection is busier, so its
   * samples include more of the packet gap.
   */
  private static final double PREFERRED_FACTOR = 0.75;

  private static final class Follower {
    double meanLatencyMicros;
    long totalWeightMicros;
    long lastSentAtMicros = Long.MIN_VALUE / 2;
    long preferredAtMs = Long.MIN_VALUE / 2;

    double computeScore(long nowMs) {
      boolean isPreferred = nowMs - preferredAtMs <= Timeouts.HEARTBEAT_MS;
      return meanLatencyMicros * (isPreferred ? PREFERRED_FACTOR : 1);
    }
  }

  private final Map<Integer, Follower> followersById = new HashMap<>();

  /**
   * Weights the sample by the time since the previous one was sent, so that the means of a busy and
   * of a deferred follower cover the same interval.
   */
  public void recordLatency(int peerId, long sentAtMicros, long latencyMicros) {
    Follower follower = getFollower(peerId);
    long weightMicros = Math.min(MAX_WEIGHT_MICROS, sentAtMicros - follower.lastSentAtMicros);
    if (weightMicros > 0) {
      follower.lastSentAtMicros = sentAtMicros;
      follower.totalWeightMicros =
          Math.min(WINDOW_MICROS, follower.totalWeightMicros + weightMicros);
      follower.meanLatencyMicros +=
          (latencyMicros - follower.meanLatencyMicros) * weightMicros / follower.totalWeightMicros;
    }
  }

  /** Returns the faster of two followers, and records it as preferred. */
  public int chooseFollower(int firstId, int secondId, long nowMs) {
    int comparison =
        Double.compare(
            getFollower(firstId).computeScore(nowMs), getFollower(secondId).computeScore(nowMs));
    int chosenId = comparison < 0 || (comparison == 0 && firstId < secondId) ? firstId : secondId;
    getFollower(chosenId).preferredAtMs = nowMs;
    return chosenId;
  }

  private Follower getFollower(int peerId) {
    return followersById.computeIfAbsent(peerId, unused -> new Follower());
  }
}
