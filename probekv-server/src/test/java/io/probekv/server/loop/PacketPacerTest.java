package io.probekv.server.loop;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacketPacerTest {
  private static final long PERIOD_MICROS = 50_000;

  private final PacketPacer pacer = new PacketPacer();
  private long nowMicros;

  @ParameterizedTest
  @CsvSource({"20, 20000", "20, 200000", "20, 2000000", "4, 100000"})
  void packetRateSettlesAtTheLimitWhateverTheLoad(int connectionCount, int messageRate) {
    runForOneSecond(12, connectionCount, messageRate);

    assertThat(runForOneSecond(12, connectionCount, messageRate)).isBetween(9500L, 10_500L);
  }

  @Test
  void urgentPacketsEndGapsOnlyWithinTheirShareOfTheRate() {
    PacketPacer urgentPacer = new PacketPacer();
    for (int period = 1; period <= 2; period++) {
      urgentPacer.updateGap(12, period * 50_000L);
      int acquiredCount = 0;
      for (int i = 0; i < 1000; i++) {
        acquiredCount += urgentPacer.tryAcquireUrgentPacket() ? 1 : 0;
      }
      assertThat(acquiredCount).isBetween(149, 150);
    }
  }

  @Test
  void gapEndsWhenTheLoadFallsBelowTheLimit() {
    runForOneSecond(12, 20, 200_000);
    assertThat(pacer.getGapMicros()).isPositive();

    runForOneSecond(12, 20, 8000);
    assertThat(pacer.getGapMicros()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1, 0", "3, 0", "6, 750", "12, 2250", "1000, 5000"})
  void gapThatCannotReachTheLimitIsBounded(int serverCount, long expectedGapMicros) {
    runForOneSecond(serverCount, 2000, 100_000);

    assertThat(pacer.getGapMicros()).isEqualTo(expectedGapMicros);
  }

  /** Returns the packets of connections whose messages arrive at random. */
  private long runForOneSecond(int serverCount, int connectionCount, int messageRate) {
    long startCount = pacer.getPacketCount();
    for (int period = 0; period < 1_000_000 / PERIOD_MICROS; period++) {
      double arrivalMicros = 1e6 * connectionCount / messageRate;
      double gapMicros = (double) pacer.getGapMicros();
      double cycleMicros = gapMicros + arrivalMicros * Math.exp(-gapMicros / arrivalMicros);
      for (int i = 0; i < connectionCount * PERIOD_MICROS / cycleMicros; i++) {
        pacer.countPacket();
      }
      nowMicros += PERIOD_MICROS;
      pacer.updateGap(serverCount, nowMicros);
    }
    return pacer.getPacketCount() - startCount;
  }
}
