package io.probekv.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.client.Reply;
import io.probekv.transport.StartThrottle;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class StartThrottleTest {
  private static final Reply.Failure TOO_BUSY = Reply.Failure.ofStartRefusal("", 7, 20);

  private record Counts(int sentCount, int acceptedCount) {}

  private final StartThrottle throttle = new StartThrottle();
  private final SplittableRandom random = new SplittableRandom(1);
  private long nowMicros;

  @Test
  void coordinatorAtTenTimesItsCapacityStaysBusyAndRefusesLittle() {
    offerLoad(1000, 100, 2000, TOO_BUSY);

    Counts counts = offerLoad(1000, 100, 10_000, TOO_BUSY);

    assertThat(counts.acceptedCount()).isGreaterThan(950);
    assertThat(counts.sentCount()).isLessThan(1700);
  }

  @Test
  void throttlingEndsOneSecondAfterTheLastRefusal() {
    offerLoad(1000, 0, 3000, TOO_BUSY);
    offerLoad(1000, 1000, 1000, TOO_BUSY);

    assertThat(offerLoad(1000, 1000, 1000, TOO_BUSY).acceptedCount()).isEqualTo(1000);
  }

  @Test
  void refusalsOfAQuarterThrottleNothing() {
    assertThat(offerLoad(1000, 750, 5000, TOO_BUSY).sentCount()).isEqualTo(5000);
  }

  @Test
  void refusalsForAContendedKeyThrottleNothing() {
    Reply.Failure keyRefusal = Reply.Failure.ofOverload("shard 1 has a long queue", 7, 20);

    assertThat(offerLoad(1000, 0, 1000, keyRefusal).sentCount()).isEqualTo(1000);
  }

  /** The coordinator has a token bucket of {@code acceptedPerSecond}, which holds ten tokens. */
  private Counts offerLoad(
      int offeredPerSecond, int acceptedPerSecond, int durationMs, Reply.Failure refusal) {
    int sentCount = 0;
    int acceptedCount = 0;
    double tokenCount = 0;
    for (int i = 0; i < offeredPerSecond * durationMs / 1000; i++) {
      nowMicros += 1_000_000 / offeredPerSecond;
      tokenCount = Math.min(10, tokenCount + (double) acceptedPerSecond / offeredPerSecond);
      if (throttle.findRefusal(nowMicros, random) == null) {
        sentCount++;
        if (tokenCount >= 1) {
          tokenCount--;
          acceptedCount++;
          throttle.recordFirstReply(new Reply.Ok(), nowMicros);
        } else {
          throttle.recordFirstReply(refusal, nowMicros);
        }
      }
    }
    return new Counts(sentCount, acceptedCount);
  }
}
