package io.probekv.client;

import io.probekv.protocol.Key;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Finds the keys on which one label's upgrades abort far more often than they commit. Retries alone
 * cannot end such a storm, because every new call joins it with a shared lock. A key then stays
 * contended for as long as most of its readers write it. Thread-safe.
 */
final class UpgradeStatistics {
  private static final int CONTENDED_SCORE = 16;
  private static final int MAX_SCORE = 2 * CONTENDED_SCORE;
  private static final long LIFETIME_MICROS = 5_000_000;
  private static final int MAX_ENTRIES = 1_024;

  private record LabeledKey(String label, Key key) {}

  private record Score(int value, long updatedAtMicros) {}

  private final LongSupplier clockMicros;

  /** Least recently updated first. */
  private final Map<LabeledKey, Score> scores = new LinkedHashMap<>();

  UpgradeStatistics(LongSupplier clockMicros) {
    this.clockMicros = clockMicros;
  }

  synchronized boolean isContended(String label, Key key) {
    return getScore(label, key) >= CONTENDED_SCORE;
  }

  synchronized void recordAbortedUpgrade(String label, Key key) {
    setScore(new LabeledKey(label, key), getScore(label, key) + 1);
  }

  /** Records a commit that asked for a shared lock on {@code key}. */
  synchronized void recordCommit(String label, Key key, boolean isWritten) {
    int score = getScore(label, key);
    if (score > 0) {
      int change = (isWritten && score >= CONTENDED_SCORE) ? 1 : -1;
      setScore(new LabeledKey(label, key), score + change);
    }
  }

  private int getScore(String label, Key key) {
    Score score = scores.isEmpty() ? null : scores.get(new LabeledKey(label, key));
    return (score == null || clockMicros.getAsLong() - score.updatedAtMicros > LIFETIME_MICROS)
        ? 0
        : score.value;
  }

  private void setScore(LabeledKey key, int value) {
    scores.remove(key);
    if (value > 0) {
      if (scores.size() == MAX_ENTRIES) {
        scores.remove(scores.keySet().iterator().next());
      }
      scores.put(key, new Score(Math.min(MAX_SCORE, value), clockMicros.getAsLong()));
    }
  }
}
