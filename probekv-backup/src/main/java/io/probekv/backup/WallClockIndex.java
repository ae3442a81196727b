package io.probekv.backup;

import io.probekv.client.feed.FeedCursor;
import io.probekv.protocol.feed.WallClockSample;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.LongStream;

/** Converts a Unix time to the cluster's time, by the samples in a backup's changes. */
final class WallClockIndex {
  /** Offsets that differ by less count as equal, and so does such an offset and 0. */
  private static final long TOLERANCE_MICROS = 100_000;

  /** The largest change of the offset across which a time is still converted. */
  static final long MAX_ERROR_MICROS = 1_000_000;

  /** A running backup takes a sample every second. */
  private static final long MAX_SAMPLE_INTERVAL_MICROS = 5_000_000;

  /** Timestamps that were sampled continuously, with one offset. */
  private record Period(
      long firstTimestamp, long lastTimestamp, long offsetMicros, long uncertaintyMicros) {
    boolean allowsOffset(long otherMicros) {
      return otherMicros >= offsetMicros - MAX_ERROR_MICROS
          && otherMicros <= offsetMicros + uncertaintyMicros + MAX_ERROR_MICROS;
    }

    /** Returns the Unix times of this period by the offsets of {@code reference}. */
    UnixInterval computeInterval(Period reference) {
      return new UnixInterval(
          firstTimestamp + reference.offsetMicros,
          lastTimestamp + reference.offsetMicros + reference.uncertaintyMicros);
    }
  }

  private record UnixInterval(long firstMicros, long lastMicros) {}

  private final List<Period> periods = new ArrayList<>();

  void addSample(WallClockSample sample) {
    long offsetMicros =
        Math.abs(sample.offsetMicros()) < TOLERANCE_MICROS ? 0 : sample.offsetMicros();
    Period last = periods.isEmpty() ? null : periods.get(periods.size() - 1);
    if (last == null
        || Math.abs(sample.offsetMicros() - last.offsetMicros()) >= TOLERANCE_MICROS
        || Math.abs(sample.uncertaintyMicros() - last.uncertaintyMicros()) >= TOLERANCE_MICROS
        || sample.timestamp() - last.lastTimestamp() > MAX_SAMPLE_INTERVAL_MICROS) {
      periods.add(
          new Period(
              sample.timestamp(), sample.timestamp(), offsetMicros, sample.uncertaintyMicros()));
    } else if (sample.timestamp() > last.lastTimestamp()) {
      periods.set(
          periods.size() - 1,
          new Period(
              last.firstTimestamp(),
              sample.timestamp(),
              last.offsetMicros(),
              last.uncertaintyMicros()));
    }
  }

  /** Returns the Unix time of {@code timestamp}, by the first sample that is not before it. */
  long convertToUnixMicros(long timestamp) {
    long offsetMicros = 0;
    for (Period period : periods) {
      offsetMicros = period.offsetMicros();
      if (period.lastTimestamp() >= timestamp) {
        break;
      }
    }
    return timestamp + offsetMicros;
  }

  /** Returns the timestamp at {@code unixMicros}, or throws if the samples allow several. */
  long convertToTimestamp(long unixMicros) {
    LongSummaryStatistics timestamps =
        findPeriods(unixMicros).stream()
            .flatMapToLong(
                period ->
                    LongStream.of(
                        period.offsetMicros(), period.offsetMicros() + period.uncertaintyMicros()))
            .map(offsetMicros -> unixMicros - offsetMicros)
            .summaryStatistics();
    if (timestamps.getCount() == 0) {
      return unixMicros;
    }
    if (timestamps.getMax() - timestamps.getMin() > MAX_ERROR_MICROS) {
      throw new IllegalStateException(
          "time "
              + FeedCursor.toInstant(unixMicros)
              + " is ambiguous, because clocks were changed or disagreed: it may be timestamp "
              + timestamps.getMin()
              + " or "
              + timestamps.getMax()
              + "; pass a timestamp of the change feed to --time");
    }
    return timestamps.getMin();
  }

  /** Returns each period's Unix times. Equal offsets around an uncertain period determine them. */
  private List<UnixInterval> listIntervals() {
    List<UnixInterval> intervals = new ArrayList<>();
    int certainIndex = -1;
    for (int i = 0; i < periods.size(); i++) {
      Period period = periods.get(i);
      intervals.add(period.computeInterval(period));
      if (period.uncertaintyMicros() > 0) {
        continue;
      }
      if (certainIndex >= 0 && periods.get(certainIndex).allowsOffset(period.offsetMicros())) {
        for (int j = certainIndex + 1; j < i; j++) {
          if (periods.get(j).allowsOffset(period.offsetMicros())) {
            intervals.set(j, periods.get(j).computeInterval(period));
          }
        }
      }
      certainIndex = i;
    }
    return intervals;
  }

  /** Returns the periods that contain {@code unixMicros}, or else those beside it. */
  private List<Period> findPeriods(long unixMicros) {
    List<UnixInterval> intervals = listIntervals();
    List<Period> containing = new ArrayList<>();
    List<Period> adjacent = new ArrayList<>();
    for (int i = 0; i < periods.size(); i++) {
      Period period = periods.get(i);
      if (unixMicros < intervals.get(i).firstMicros()) {
        if (i == 0 || unixMicros > intervals.get(i - 1).lastMicros()) {
          adjacent.add(period);
        }
      } else if (unixMicros <= intervals.get(i).lastMicros()) {
        containing.add(period);
      } else if (i == periods.size() - 1 || unixMicros < intervals.get(i + 1).firstMicros()) {
        adjacent.add(period);
      }
    }
    return containing.isEmpty() ? adjacent : containing;
  }
}
