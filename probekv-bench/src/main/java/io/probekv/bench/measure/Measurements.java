package io.probekv.bench.measure;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.HistogramIterationValue;

/** Named counters and latency histograms of one time interval. Thread-safe. */
public final class Measurements {
  private static final long MAX_LATENCY_MICROS = TimeUnit.MINUTES.toMicros(4);
  private final int significantDigits;
  private final Map<String, LongAdder> counters = new ConcurrentHashMap<>();
  private final Map<String, Histogram> histograms = new ConcurrentHashMap<>();

  /** The form in which measurements are sent between machines. */
  public record Snapshot(List<NamedCount> counts, List<NamedHistogram> histograms) {}

  /** One counter of a {@link Snapshot}. */
  public record NamedCount(String name, long count) {}

  /** One histogram of a {@link Snapshot}, in HdrHistogram's encoding. */
  public record NamedHistogram(String name, byte[] encoded) {}

  public Measurements(int significantDigits) {
    this.significantDigits = significantDigits;
  }

  public void addCount(String name, long delta) {
    // computeIfAbsent alone locks the bin when two names collide.
    LongAdder counter = counters.get(name);
    (counter != null ? counter : counters.computeIfAbsent(name, unused -> new LongAdder()))
        .add(delta);
  }

  public void recordLatency(String name, long latencyNanos) {
    getOrCreateHistogram(name)
        .recordValue(Math.max(0, Math.min(MAX_LATENCY_MICROS, latencyNanos / 1000)));
  }

  public long getCount(String name) {
    LongAdder counter = counters.get(name);
    return counter == null ? 0 : counter.sum();
  }

  /**
   * Returns the counters whose names start with {@code prefix}, sorted, with the prefix removed.
   */
  public Map<String, Long> getCounts(String prefix) {
    Map<String, Long> counts = new TreeMap<>();
    counters.forEach(
        (name, counter) -> {
          if (name.startsWith(prefix)) {
            counts.put(name.substring(prefix.length()), counter.sum());
          }
        });
    return counts;
  }

  public LatencySummary getLatency(String name) {
    Histogram histogram = histograms.get(name);
    return histogram == null ? LatencySummary.EMPTY : LatencySummary.of(histogram.copy());
  }

  long countLatenciesAbove(String name, double limitMs) {
    Histogram histogram = histograms.get(name);
    return histogram == null
        ? 0
        : histogram.getCountBetweenValues(
            histogram.nextNonEquivalentValue((long) (1000 * limitMs)), MAX_LATENCY_MICROS);
  }

  public Map<String, LatencySummary> getLatencies() {
    Map<String, LatencySummary> latencies = new TreeMap<>();
    getHistogramNames().forEach(name -> latencies.put(name, getLatency(name)));
    return latencies;
  }

  /**
   * Returns the histogram {@code name} in coarse buckets: the index of the first, then the counts.
   * Bucket {@code i} starts at {@code ratio} to the power of {@code i} microseconds.
   */
  public List<Long> listBuckets(String name, double ratio) {
    List<Long> buckets = new ArrayList<>();
    Histogram histogram = histograms.get(name);
    if (histogram != null) {
      for (HistogramIterationValue value : histogram.copy().recordedValues()) {
        long micros = Math.max(1, histogram.medianEquivalentValue(value.getValueIteratedTo()));
        long index = (long) (Math.log((double) micros) / Math.log(ratio));
        if (buckets.isEmpty()) {
          buckets.add(index);
        }
        int position = (int) (index - buckets.get(0)) + 1;
        buckets.addAll(Collections.nCopies(position + 1 - buckets.size(), 0L));
        buckets.set(position, buckets.get(position) + value.getCountAtValueIteratedTo());
      }
    }
    return buckets;
  }

  public Set<String> getHistogramNames() {
    return new TreeSet<>(histograms.keySet());
  }

  public Snapshot createSnapshot() {
    Snapshot snapshot = new Snapshot(new ArrayList<>(), new ArrayList<>());
    counters.forEach((name, counter) -> snapshot.counts().add(new NamedCount(name, counter.sum())));
    histograms.forEach(
        (name, histogram) -> {
          ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
          int length = histogram.copy().encodeIntoByteBuffer(buffer);
          snapshot
              .histograms()
              .add(new NamedHistogram(name, Arrays.copyOf(buffer.array(), length)));
        });
    return snapshot;
  }

  public void mergeSnapshot(Snapshot snapshot) {
    snapshot.counts().forEach(entry -> addCount(entry.name(), entry.count()));
    for (NamedHistogram entry : snapshot.histograms()) {
      getOrCreateHistogram(entry.name())
          .add(Histogram.decodeFromByteBuffer(ByteBuffer.wrap(entry.encoded()), 0));
    }
  }

  private Histogram getOrCreateHistogram(String name) {
    Histogram histogram = histograms.get(name);
    return histogram != null
        ? histogram
        : histograms.computeIfAbsent(
            name, unused -> new AtomicHistogram(MAX_LATENCY_MICROS, significantDigits));
  }
}
