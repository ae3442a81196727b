package io.probekv.bench.driver;

import io.probekv.bench.measure.Metrics;
import io.probekv.bench.measure.UsageSampler;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** Reads the CPU time of local server processes and their live descendants. */
public record ProcessUsageSampler(List<Long> pids) implements UsageSampler {
  @Override
  public CompletableFuture<Map<String, Map<String, Long>>> sampleUsage() {
    return CompletableFuture.supplyAsync(
        () -> {
          Map<String, Map<String, Long>> usage = new HashMap<>();
          pids.stream()
              .flatMap(pid -> ProcessHandle.of(pid).stream())
              .flatMap(root -> Stream.concat(Stream.of(root), root.descendants()))
              .forEach(
                  process ->
                      usage.put(
                          Long.toString(process.pid()),
                          Map.of(Metrics.SERVER_CPU_MICROS, getCpuMicros(process))));
          return usage;
        });
  }

  public static long getCpuMicros(ProcessHandle process) {
    return process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos() / 1000;
  }
}
