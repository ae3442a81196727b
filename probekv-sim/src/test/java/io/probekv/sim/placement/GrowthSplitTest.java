package io.probekv.sim.placement;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.Key;
import io.probekv.sim.cluster.SimConnection;
import java.util.List;
import org.junit.jupiter.api.Test;

class GrowthSplitTest {
  private static final int PAYMENTS_PER_SECOND = 500;

  private final PlacementFixture fixture = new PlacementFixture(1, 3, 12);
  private int holderCount;

  @Test
  void growthSplitsAmongSlowLockHoldersDelayFewPaymentsBriefly() {
    fixture.payments.setRate(PAYMENTS_PER_SECOND);
    startSlowHolders();
    fixture.simulator.runForMs(2_000);
    fixture.payments.getTarget().takeLatenciesMicros();
    List.of("a", "b", "c").forEach(fixture::joinServer);
    for (int second = 0; second < 20; second++) {
      fixture.simulator.runForMs(1_000);
      long[] latenciesMicros = fixture.payments.getTarget().takeLatenciesMicros();
      assertThat(latenciesMicros.length)
          .as("commits in second %d", second)
          .isGreaterThan(PAYMENTS_PER_SECOND * 8 / 10);
      assertThat(latenciesMicros[latenciesMicros.length * 8 / 10])
          .as("p80 in second %d", second)
          .isLessThan(50_000);
      assertThat(latenciesMicros[latenciesMicros.length - 1])
          .as("slowest in second %d", second)
          .isLessThan(600_000);
    }
    assertThat(fixture.cluster.getMap().shards()).hasSize(24);
    fixture.checkFinalState();
  }

  /** Locks a new key every 10 ms, and holds each for a second. */
  @SuppressWarnings("FutureReturnValueIgnored") // A split may abort these transactions.
  private void startSlowHolders() {
    SimConnection connection = fixture.cluster.openConnection(1);
    connection.beginTransaction().readForUpdate(Key.of("held" + holderCount++));
    fixture.simulator.scheduleMs(1_000, connection::close);
    fixture.simulator.scheduleMs(10, this::startSlowHolders);
  }
}
