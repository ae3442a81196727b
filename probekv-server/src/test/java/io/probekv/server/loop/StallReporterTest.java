package io.probekv.server.loop;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class StallReporterTest {
  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  private final List<String> messages = new ArrayList<>();
  private final StallReporter reporter =
      new StallReporter(meters, "turn", "A turn", Runnable::run, messages::add);

  @Test
  void countsEveryStallAndLogsTheLongOnesOnceInTenSeconds() {
    recordOperation(0, 19);
    recordOperation(100, 20);
    recordOperation(200, 150);
    recordOperation(1000, 300);
    recordOperation(11_000, 250);

    assertThat(meters.timer("probekv.stall", "operation", "turn").count()).isEqualTo(4);
    assertThat(messages).hasSize(2);
    assertThat(messages.get(0)).matches("A turn took 150 ms, including .* of garbage collection");
    assertThat(messages.get(1))
        .startsWith("A turn took 250 ms")
        .endsWith("1 earlier stalls were not logged");
  }

  private void recordOperation(long startMs, long durationMs) {
    reporter.recordOperation(
        MILLISECONDS.toNanos(startMs), MILLISECONDS.toNanos(startMs + durationMs));
  }
}
