package io.probekv.bench.run;

import io.probekv.bench.driver.KeyValueTarget;
import io.probekv.bench.driver.Namespace;
import io.probekv.bench.generator.ClosedLoopGenerator;
import io.probekv.bench.generator.WeightedSampler;
import io.probekv.bench.measure.LatencySummary;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.Schedule;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Times single operations of one client protocol in a closed loop, and checks every value that is
 * read.
 */
public final class InterfaceBenchmark {
  private static final int BATCH_KEYS = 1_000;
  private static final int BATCH_COUNT = 128;
  private static final int SMALL_VALUE_BYTES = 100;
  private static final int LARGE_KEY_COUNT = 16;
  private static final int PIPELINE_LENGTH = 64;
  private static final int PIPELINE_CLIENTS = 16;

  private final KeyValueTarget target;
  private final long seed;
  private final int seconds;
  private final Consumer<String> progress;
  private final KeySet smallValues =
      new KeySet("small", SMALL_VALUE_BYTES, BATCH_KEYS * BATCH_COUNT);
  private final KeySet largeValues = new KeySet("large", Limits.MAX_VALUE_BYTES, LARGE_KEY_COUNT);
  private final KeySet counters = new KeySet("counter", 0, BATCH_KEYS * BATCH_COUNT);
  private final AtomicLong sentIncrementCount = new AtomicLong();
  private final AtomicLong acknowledgedIncrementCount = new AtomicLong();
  private final AtomicLong wrongValueCount = new AtomicLong();

  /** The result of one operation at one concurrency. */
  public record Result(
      String operation, int clients, double operationsPerS, LatencySummary latency, long failed) {}

  /**
   * {@code audit} is {@code PASS} if every read returned the value that was written, and the
   * counters match the increments.
   */
  public record Report(long seed, List<Result> operations, long wrongValues, String audit) {}

  private record KeySet(String name, int valueBytes, int keyCount) {
    Key getKey(int index) {
      return Namespace.BENCH.createKey("interfaces:" + name + ":" + index);
    }

    List<Key> getKeys(int[] indexes) {
      return Arrays.stream(indexes).mapToObj(this::getKey).toList();
    }
  }

  private record Operation(
      String name, int concurrentClients, Function<RandomGenerator, CompletableFuture<?>> action) {}

  public InterfaceBenchmark(
      KeyValueTarget target, long seed, int seconds, Consumer<String> progress) {
    this.target = target;
    this.seed = seed;
    this.seconds = seconds;
    this.progress = progress;
  }

  /** Runs each operation with many clients for throughput, and then with one for latency. */
  public Report runBenchmark() {
    for (int i = 0; i < BATCH_COUNT; i++) {
      writeKeys(smallValues, i * BATCH_KEYS, BATCH_KEYS).join();
    }
    for (int i = 0; i < LARGE_KEY_COUNT; i++) {
      writeKeys(largeValues, i, 1).join();
    }
    long initialSum = sumCounters();
    List<Result> results = new ArrayList<>();
    for (Operation operation : listOperations()) {
      results.add(measureOperation(operation, operation.concurrentClients()));
      results.add(measureOperation(operation, 1));
    }
    long incrementCount = sumCounters() - initialSum;
    if (incrementCount < acknowledgedIncrementCount.get()
        || incrementCount > sentIncrementCount.get()) {
      wrongValueCount.incrementAndGet();
    }
    return new Report(
        seed, results, wrongValueCount.get(), wrongValueCount.get() == 0 ? "PASS" : "FAIL");
  }

  private List<Operation> listOperations() {
    WeightedSampler zipf = WeightedSampler.createZipf(smallValues.keyCount(), 0.99);
    return List.of(
        new Operation(
            "point_write",
            512,
            random -> writeKeys(smallValues, random.nextInt(smallValues.keyCount()), 1)),
        new Operation(
            "point_read", 512, random -> readKeys(smallValues, zipf.sampleIndex(random), 1, false)),
        new Operation(
            "point_hot_incr",
            512,
            random -> incrementCounters(new int[] {zipf.sampleIndex(random)})),
        new Operation(
            "pipeline_64_sets",
            PIPELINE_CLIENTS,
            random ->
                target.writePipelined(
                    createPuts(
                        smallValues,
                        random.ints(PIPELINE_LENGTH, 0, smallValues.keyCount()).toArray()))),
        new Operation(
            "pipeline_64_gets",
            PIPELINE_CLIENTS,
            random -> readPipelined(sampleIndexes(zipf, random))),
        new Operation(
            "pipeline_64_incrs",
            PIPELINE_CLIENTS,
            random ->
                incrementCounters(random.ints(PIPELINE_LENGTH, 0, counters.keyCount()).toArray())),
        new Operation(
            "pipeline_64_hot_sets",
            PIPELINE_CLIENTS,
            random -> target.writePipelined(createPuts(smallValues, sampleIndexes(zipf, random)))),
        new Operation(
            "pipeline_64_hot_incrs",
            PIPELINE_CLIENTS,
            random -> incrementCounters(sampleIndexes(zipf, random))),
        new Operation(
            "write_1000_keys",
            8,
            random -> writeKeys(smallValues, random.nextInt(BATCH_COUNT) * BATCH_KEYS, BATCH_KEYS)),
        new Operation(
            "read_1000_keys",
            8,
            random ->
                readKeys(smallValues, random.nextInt(BATCH_COUNT) * BATCH_KEYS, BATCH_KEYS, false)),
        new Operation(
            "lock_1000_keys",
            8,
            random ->
                readKeys(smallValues, random.nextInt(BATCH_COUNT) * BATCH_KEYS, BATCH_KEYS, true)),
        new Operation(
            "write_1_mib", 4, random -> writeKeys(largeValues, random.nextInt(LARGE_KEY_COUNT), 1)),
        new Operation(
            "read_1_mib",
            4,
            random -> readKeys(largeValues, random.nextInt(LARGE_KEY_COUNT), 1, false)));
  }

  private Result measureOperation(Operation operation, int clientCount) {
    RunRecorder recorder =
        new RunRecorder(
            new Schedule(1, List.of(new Schedule.Step(0, seconds))), System.currentTimeMillis());
    List<? extends RandomGenerator> randoms =
        new SplittableRandom(seed).splits(clientCount).toList();
    ClosedLoopGenerator generator =
        new ClosedLoopGenerator(
            recorder.getEndNanos(),
            clientIndex -> {
              long startNanos = System.nanoTime();
              return operation
                  .action()
                  .apply(randoms.get(clientIndex))
                  .thenRun(() -> recorder.recordLatency(operation.name(), startNanos));
            },
            code -> recorder.recordFailure(operation.name(), code.name(), System.nanoTime()));
    generator.startClients(clientCount);
    generator.awaitCompletion();
    LatencySummary latency = recorder.getStep(1).getLatency(operation.name());
    Result result =
        new Result(
            operation.name(),
            clientCount,
            Math.rint((double) latency.count() / seconds),
            latency,
            recorder.getStep(1).getCount(Metrics.FAILED));
    progress.accept(
        String.format(
            Locale.ROOT,
            "%-21s %4d clients %,10.0f/s  p50 %8.2f ms  p99 %8.2f ms  failed %d",
            operation.name(),
            clientCount,
            result.operationsPerS(),
            latency.p50Ms(),
            latency.p99Ms(),
            result.failed()));
    return result;
  }

  private static int[] sampleIndexes(WeightedSampler sampler, RandomGenerator random) {
    return IntStream.generate(() -> sampler.sampleIndex(random)).limit(PIPELINE_LENGTH).toArray();
  }

  private CompletableFuture<?> writeKeys(KeySet keySet, int firstIndex, int count) {
    return target.writeAtomically(
        createPuts(keySet, IntStream.range(firstIndex, firstIndex + count).toArray()));
  }

  private CompletableFuture<?> readKeys(
      KeySet keySet, int firstIndex, int count, boolean takesSharedLocks) {
    int[] indexes = IntStream.range(firstIndex, firstIndex + count).toArray();
    List<Key> keys = keySet.getKeys(indexes);
    return (takesSharedLocks ? target.lockAndRead(keys) : target.readAtomically(keys))
        .thenAccept(values -> checkValues(keySet, indexes, values));
  }

  private CompletableFuture<?> readPipelined(int[] indexes) {
    return target
        .readPipelined(smallValues.getKeys(indexes))
        .thenAccept(values -> checkValues(smallValues, indexes, values));
  }

  private CompletableFuture<?> incrementCounters(int[] indexes) {
    sentIncrementCount.addAndGet(indexes.length);
    return target
        .incrementPipelined(counters.getKeys(indexes))
        .thenRun(() -> acknowledgedIncrementCount.addAndGet(indexes.length));
  }

  private long sumCounters() {
    long sum = 0;
    for (int firstIndex = 0; firstIndex < counters.keyCount(); firstIndex += BATCH_KEYS) {
      List<Key> keys =
          counters.getKeys(IntStream.range(firstIndex, firstIndex + BATCH_KEYS).toArray());
      for (byte[] value : target.readAtomically(keys).join()) {
        sum += Decimals.parseLong(value).orElseThrow();
      }
    }
    return sum;
  }

  private void checkValues(KeySet keySet, int[] indexes, List<byte @Nullable []> values) {
    for (int i = 0; i < indexes.length; i++) {
      if (!Arrays.equals(values.get(i), createValue(keySet, indexes[i]))) {
        wrongValueCount.incrementAndGet();
      }
    }
  }

  private List<Write.Put> createPuts(KeySet keySet, int[] indexes) {
    return Arrays.stream(indexes)
        .mapToObj(i -> new Write.Put(keySet.getKey(i), createValue(keySet, i), 0))
        .toList();
  }

  private byte[] createValue(KeySet keySet, int index) {
    RandomGenerator random = new SplittableRandom(seed + index);
    byte[] value = new byte[keySet.valueBytes()];
    ByteBuffer buffer = ByteBuffer.wrap(value);
    while (buffer.remaining() >= Long.BYTES) {
      buffer.putLong(random.nextLong());
    }
    return value;
  }
}
