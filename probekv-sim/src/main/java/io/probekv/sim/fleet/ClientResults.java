package io.probekv.sim.fleet;

import io.probekv.bench.driver.TargetErrors;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.HdrHistogram.Histogram;

/** The latencies and errors that clients saw in one interval of virtual time. */
final class ClientResults {
  static final String PAYMENT = "payment";
  static final String FAILED = "failed";
  private static final Pattern VARIABLE_WORD = Pattern.compile("\\S*\\d\\S*");

  private final Map<String, Histogram> latenciesMicros = new TreeMap<>();
  private final Map<String, Long> counts = new TreeMap<>();
  private final Map<String, Long> abortedCountsByReason = new TreeMap<>();

  Histogram getLatencies(String name) {
    return latenciesMicros.computeIfAbsent(name, unused -> new Histogram(2));
  }

  Set<String> getLatencyNames() {
    return latenciesMicros.keySet();
  }

  double getPercentileMs(String name, double percentile) {
    return getLatencies(name).getValueAtPercentile(percentile) / 1000.0;
  }

  private void countEvent(String name) {
    counts.merge(name, 1L, Long::sum);
  }

  /** Records an attempt that ended with {@code failure}, whether or not it is retried. */
  void recordAbort(String label, ProbeKvException failure) {
    countEvent(failure.getCode().name());
    if (failure.getCode() == ErrorCode.ABORTED) {
      abortedCountsByReason.merge(
          VARIABLE_WORD.matcher(failure.getMessage()).replaceAll("_") + " (" + label + ")",
          1L,
          Long::sum);
    }
  }

  /** Records a transaction's end. {@code error} is null if it committed. */
  void recordOutcome(String label, long latencyMicros, Throwable error) {
    ErrorCode code = error == null ? null : TargetErrors.findCode(error);
    if (error == null) {
      getLatencies(PAYMENT).recordValue(latencyMicros);
      getLatencies(label).recordValue(latencyMicros);
    } else if (code != ErrorCode.CONDITION_FAILED) {
      countEvent(FAILED);
      countEvent(FAILED + " " + code);
      getLatencies(FAILED + " " + label).recordValue(latencyMicros);
    }
  }

  long getCommitCount() {
    return getLatencies(PAYMENT).getTotalCount();
  }

  /** Returns the number of {@code ABORTED} attempts by message and label, without numbers. */
  Map<String, Long> getAbortedCountsByReason() {
    return abortedCountsByReason;
  }

  /** Returns the number of attempts by error code, and of failed transactions by error code. */
  Map<String, Long> getCounts() {
    return counts;
  }

  void addResults(ClientResults other) {
    other.latenciesMicros.forEach((name, histogram) -> getLatencies(name).add(histogram));
    other.counts.forEach((name, count) -> counts.merge(name, count, Long::sum));
    other.abortedCountsByReason.forEach(
        (reason, count) -> abortedCountsByReason.merge(reason, count, Long::sum));
  }
}
