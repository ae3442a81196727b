package io.probekv.protocol;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The lock waiting that one key has caused. A striped counter is reported under its base key. Times
 * that end in {@code AtMs} are Unix times.
 *
 * @param waitMs the sum over all waiting requests
 * @param maxWaitAtMs when a request had waited for {@code maxWaitMs}
 * @param blockers at most {@link #MAX_BLOCKER_COUNT}, in descending order of their {@code waitMs}
 */
public record ContentionReport(
    Key key,
    long waitMs,
    long maxWaitMs,
    long maxWaitAtMs,
    int maxWaiterCount,
    long firstAtMs,
    long lastAtMs,
    List<Blocker> blockers) {
  public static final int MAX_BLOCKER_COUNT = 8;

  /**
   * The transactions with one label that held the key while others waited.
   *
   * @param oldestTxnId the one that reached {@code maxAgeMs}, counted from its first request to the
   *     shard
   */
  public record Blocker(
      String label, long waitMs, long maxAgeMs, TxnId oldestTxnId, long lastAtMs) {
    Blocker mergeWith(Blocker other) {
      Blocker older = other.maxAgeMs > maxAgeMs ? other : this;
      return new Blocker(
          label,
          waitMs + other.waitMs,
          older.maxAgeMs,
          older.oldestTxnId,
          Math.max(lastAtMs, other.lastAtMs));
    }
  }

  /** Returns one report for each key of {@code reports}, in descending order of {@code waitMs}. */
  public static List<ContentionReport> mergeByKey(Stream<ContentionReport> reports) {
    Map<Key, ContentionReport> reportsByKey = new LinkedHashMap<>();
    reports.forEach(report -> reportsByKey.merge(report.key, report, ContentionReport::mergeWith));
    return reportsByKey.values().stream()
        .sorted(Comparator.comparingLong(ContentionReport::waitMs).reversed())
        .toList();
  }

  /** Adds {@code later}, which reports the same key. */
  public ContentionReport mergeWith(ContentionReport later) {
    ContentionReport slower = later.maxWaitMs > maxWaitMs ? later : this;
    return new ContentionReport(
        key,
        waitMs + later.waitMs,
        slower.maxWaitMs,
        slower.maxWaitAtMs,
        Math.max(maxWaiterCount, later.maxWaiterCount),
        Math.min(firstAtMs, later.firstAtMs),
        Math.max(lastAtMs, later.lastAtMs),
        mergeBlockers(later.blockers));
  }

  /** Returns this report with all of its blockers as one, which has {@code label}. */
  public ContentionReport mergeBlockersAs(String label) {
    List<Blocker> merged =
        blockers.stream()
            .map(
                next ->
                    new Blocker(label, next.waitMs, next.maxAgeMs, next.oldestTxnId, next.lastAtMs))
            .reduce(Blocker::mergeWith)
            .stream()
            .toList();
    return new ContentionReport(
        key, waitMs, maxWaitMs, maxWaitAtMs, maxWaiterCount, firstAtMs, lastAtMs, merged);
  }

  /** Keeps the first of {@code laterBlockers}, which could otherwise never grow past the others. */
  private List<Blocker> mergeBlockers(List<Blocker> laterBlockers) {
    if (laterBlockers.isEmpty()) {
      return blockers;
    }
    Map<String, Blocker> blockersByLabel = new LinkedHashMap<>();
    blockers.forEach(blocker -> blockersByLabel.put(blocker.label, blocker));
    laterBlockers.forEach(
        blocker -> blockersByLabel.merge(blocker.label, blocker, Blocker::mergeWith));
    Comparator<Blocker> order = Comparator.comparingLong(Blocker::waitMs).reversed();
    Blocker latest = blockersByLabel.remove(laterBlockers.get(0).label);
    return Stream.concat(
            blockersByLabel.values().stream().sorted(order).limit(MAX_BLOCKER_COUNT - 1),
            Stream.of(latest))
        .sorted(order)
        .toList();
  }
}
