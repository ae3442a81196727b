package io.probekv.core.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CatchUpPacerTest {
  private static final long APPENDED_BYTES_PER_TICK = 50_000;
  private static final long BYTES_PER_READ = 256 << 10;
  private static final int TICK_COUNT = 5000;

  private final CatchUpPacer pacer = new CatchUpPacer();
  private final ArrayDeque<Integer> readingFollowers = new ArrayDeque<>();

  /**
   * A restarted voter and a learner can lag at the same time. At the rate of the appends, neither
   * would catch up.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void eachLaggingFollowerReadsTwiceAsFastAsTheLeaderAppends(int followerCount) {
    long[] readBytes = new long[followerCount];
    for (int follower = 0; follower < followerCount; follower++) {
      submitRead(follower);
    }

    for (int tick = 1; tick <= TICK_COUNT; tick++) {
      pacer.recordAppend(APPENDED_BYTES_PER_TICK);
      pacer.endPeriod(tick);
      for (int remaining = readingFollowers.size(); remaining > 0; remaining--) {
        int follower = readingFollowers.remove();
        readBytes[follower] += BYTES_PER_READ;
        pacer.recordRead(BYTES_PER_READ);
        submitRead(follower);
      }
      pacer.startPermittedReads();
    }

    for (long byteCount : readBytes) {
      assertThat((double) byteCount / (APPENDED_BYTES_PER_TICK * TICK_COUNT)).isBetween(1.8, 2.2);
    }
  }

  private void submitRead(int follower) {
    pacer.submitRead(() -> readingFollowers.add(follower));
  }
}
