package io.probekv.sim.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CycleLimitTest {
  private final DeadlockFixture fixture = new DeadlockFixture(1, DeadlockFixture.FAST_LINK_MS);

  @Test
  void ringOf2048LosesOnlyItsYoungestMemberAndLeaksNothing() {
    assertThat(new Ring(fixture, 2048, DeadlockFixture.SERVER_COUNT).measureResolutionMs(0))
        .isLessThan(2000);
    fixture.assertNoLeaks();
  }

  @Test
  void ringOf10000LosesItsYoungestMember() {
    Ring ring = new Ring(fixture, 10_000, DeadlockFixture.SERVER_COUNT);
    ring.startChain();

    assertThat(ring.closeCycle()).isLessThan(2000);

    fixture.simulator.runForMs(1000);
    assertThat(ring.members)
        .filteredOn(member -> member.getFailure() != null)
        .singleElement()
        .satisfies(
            victim -> {
              assertThat(victim.getFailure().age()).isEqualTo(10_000);
              assertThat(victim.getFailure().cycle().members()).hasSize(10_000);
            });
  }
}
