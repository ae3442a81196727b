package io.probekv.deadlock;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CycleLimitTest {
  private final DeadlockFixture fixture = new DeadlockFixture(1, DeadlockFixture.FAST_LINK_MS);

  @Test
  void ringOf10000LosesItsYoungestMember() {
    assertThat(new Ring(fixture, 10_000, DeadlockFixture.SERVER_COUNT).measureResolutionMs(0))
        .isLessThan(2000);
  }
}
