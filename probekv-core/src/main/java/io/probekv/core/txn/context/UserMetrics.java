package io.probekv.core.txn.context;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Counts one coordinator's attempts by user and label. Clients choose both, so the server keeps the
 * first {@link #MAX_SERIES_COUNT} pairs, and counts later ones under {@link #OTHER}.
 */
public final class UserMetrics {
  public static final String USER_TAG = "user";

  static final String OTHER = "(other)";
  static final int MAX_SERIES_COUNT = 256;
  static final int MAX_LABELS_PER_USER = 32;

  private static final String DURATION_NAME = "probekv.user.attempt.seconds";

  private record Series(Counter committed, Counter declined, Counter failed, Counter seconds) {}

  private final MeterRegistry meters;

  /** It has at most one entry beyond each limit, which is that of {@link #OTHER}. */
  private final Map<String, Map<String, Series>> seriesByUser = new HashMap<>();

  public UserMetrics(MeterRegistry meters) {
    this.meters = meters;
  }

  public void recordAttempt(String user, String label, Reply reply, long durationMicros) {
    Map<String, Series> seriesByLabel = seriesByUser.get(user);
    Series series = seriesByLabel == null ? null : seriesByLabel.get(label);
    series = series != null ? series : findSeries(user, label);
    if (!(reply instanceof Reply.Failure failure)) {
      series.committed().increment();
    } else if (failure.code() == ErrorCode.CONDITION_FAILED) {
      series.declined().increment();
    } else {
      series.failed().increment();
    }
    series.seconds().increment(durationMicros / 1e6);
  }

  private Series findSeries(String user, String label) {
    String trackedUser =
        seriesByUser.size() < MAX_SERIES_COUNT || seriesByUser.containsKey(user) ? user : OTHER;
    Map<String, Series> seriesByLabel =
        seriesByUser.computeIfAbsent(trackedUser, unused -> new HashMap<>());
    return seriesByLabel.computeIfAbsent(
        seriesByLabel.size() < MAX_LABELS_PER_USER ? label : OTHER,
        trackedLabel -> registerSeries(trackedUser, trackedLabel));
  }

  /** The registry has the pairs of all loops. Each may add one while another does. */
  private Series registerSeries(String user, String label) {
    Collection<Counter> all = meters.find(DURATION_NAME).counters();
    List<String> labels =
        all.stream()
            .map(Counter::getId)
            .filter(id -> user.equals(id.getTag(USER_TAG)))
            .map(id -> id.getTag("label"))
            .toList();
    boolean isFull = all.size() >= MAX_SERIES_COUNT;
    boolean hasOwnSeries =
        labels.contains(label) || (!isFull && labels.size() < MAX_LABELS_PER_USER);
    Tags tags =
        Tags.of(
            USER_TAG,
            isFull && labels.isEmpty() ? OTHER : user,
            "label",
            hasOwnSeries ? label : OTHER);
    return new Series(
        registerCounter(tags, "committed"),
        registerCounter(tags, "declined"),
        registerCounter(tags, "failed"),
        meters.counter(DURATION_NAME, tags));
  }

  private Counter registerCounter(Tags tags, String result) {
    return meters.counter("probekv.user.attempts", tags.and("result", result));
  }
}
