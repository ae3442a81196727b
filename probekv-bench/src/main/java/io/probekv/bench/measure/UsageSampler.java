package io.probekv.bench.measure;

import io.probekv.protocol.Key;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads the resource counters of a target's servers. */
public interface UsageSampler {
  /**
   * Returns cumulative counters, named as in {@link Metrics}, for each server that this machine
   * samples and that answers. Does not block.
   */
  CompletableFuture<Map<String, Map<String, Long>>> sampleUsage();

  /** Returns the address of the server that leads {@code key}, if one is known. Does not block. */
  default CompletableFuture<Optional<String>> findLeader(Key key) {
    return CompletableFuture.completedFuture(Optional.empty());
  }

  /**
   * Adds each server's usage between two samples to {@code step}. A counter that fell has restarted
   * from 0.
   */
  static void addUsage(
      Map<String, Map<String, Long>> before,
      Map<String, Map<String, Long>> after,
      Measurements step) {
    step.addCount(
        Metrics.SAMPLED_SERVERS, before.keySet().stream().filter(after::containsKey).count());
    before.forEach(
        (server, earlierCounters) ->
            after
                .getOrDefault(server, Map.of())
                .forEach(
                    (name, later) -> {
                      long earlier = earlierCounters.getOrDefault(name, 0L);
                      step.addCount(name, later >= earlier ? later - earlier : later);
                    }));
  }
}
