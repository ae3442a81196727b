package io.probekv.bench.run;

import io.probekv.bench.driver.ProcessUsageSampler;
import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.RunRecorder;
import io.probekv.bench.measure.UsageSampler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Samples resource counters at step boundaries. Each machine samples its share of the servers, and
 * itself.
 */
final class UsageMeter {
  private final Environment environment;
  private final List<CompletableFuture<Map<String, Map<String, Long>>>> serverSamples =
      new ArrayList<>();
  private final LongArrayList clientCpuMicros = new LongArrayList();

  UsageMeter(Environment environment) {
    this.environment = environment;
  }

  void markStepEnd() {
    serverSamples.add(environment.usageSampler().sampleUsage());
    clientCpuMicros.add(ProcessUsageSampler.getCpuMicros(ProcessHandle.current()));
  }

  /** Adds the usage of every completed step after the warm-up to {@code recorder}. */
  void addUsage(RunRecorder recorder) {
    for (int i = 1; i < serverSamples.size(); i++) {
      UsageSampler.addUsage(
          serverSamples.get(i - 1).join(), serverSamples.get(i).join(), recorder.getStep(i));
      recorder
          .getStep(i)
          .addCount(
              Metrics.CLIENT_CPU_MICROS,
              clientCpuMicros.getLong(i) - clientCpuMicros.getLong(i - 1));
    }
  }
}
