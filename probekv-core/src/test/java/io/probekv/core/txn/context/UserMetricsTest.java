package io.probekv.core.txn.context;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class UserMetricsTest {
  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final List<UserMetrics> loops = List.of(new UserMetrics(meters), new UserMetrics(meters));

  @Test
  void manyLabelsOfOneUserDisplaceNoOtherUser() {
    IntStream.range(0, 10_000)
        .forEach(
            index -> loops.get(index % 2).recordAttempt("ann", "order" + index, new Reply.Ok(), 1));
    loops
        .get(0)
        .recordAttempt("bob", "refund", Reply.Failure.of(ErrorCode.CONDITION_FAILED, ""), 1);

    assertThat(
            meters
                .find("probekv.user.attempts")
                .tags("user", "ann", "result", "committed")
                .counters())
        .hasSize(UserMetrics.MAX_LABELS_PER_USER + 1);
    assertThat(
            meters
                .get("probekv.user.attempts")
                .tags("user", "bob", "label", "refund", "result", "declined")
                .counter()
                .count())
        .isEqualTo(1);
  }

  @Test
  void manyUsersAreBoundedAndAllCounted() {
    IntStream.range(0, 10_000)
        .forEach(
            index -> loops.get(index % 2).recordAttempt("user" + index, "", new Reply.Ok(), 1));
    var counters = meters.find("probekv.user.attempts").tags("result", "committed").counters();

    assertThat(counters).hasSize(UserMetrics.MAX_SERIES_COUNT + 1);
    assertThat(counters.stream().mapToDouble(counter -> counter.count()).sum()).isEqualTo(10_000);
  }
}
