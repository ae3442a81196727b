package io.probekv.core.expiry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.core.storage.SnapshotTooOldException;
import io.probekv.protocol.Key;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A follower decodes new keys for each cutoff. */
class ExpiryHistoryTest {
  private static final long PERIOD_MICROS = 100_000;
  private static final int CUTOFF_COUNT = 200;

  private final ExpiryHistory history = new ExpiryHistory(ExpiryCutoff.INITIAL);

  @Test
  void keepsOneCopyOfAKeyThatStaysLocked() throws SnapshotTooOldException {
    IntStream.rangeClosed(1, CUTOFF_COUNT).forEach(index -> addCutoff(index, 0));

    assertThat(history.getLatest().lockedValues().get(0))
        .isSameAs(history.getCutoffAt(PERIOD_MICROS).lockedValues().get(0));
  }

  @Test
  void dropsOldCutoffsOfManyDifferentKeys() throws SnapshotTooOldException {
    IntStream.rangeClosed(1, CUTOFF_COUNT).forEach(index -> addCutoff(index, index));
    long timestamp = history.getLatest().timestamp() - ExpiryHistory.MIN_SPAN_MICROS;

    assertThat(history.getCutoffAt(timestamp).timestamp()).isEqualTo(timestamp);
    assertThatThrownBy(() -> history.getCutoffAt(timestamp - 1))
        .isInstanceOf(SnapshotTooOldException.class);
  }

  private void addCutoff(int index, int keySetIndex) {
    history.addCutoff(
        new ExpiryCutoff(
            index * PERIOD_MICROS,
            index * PERIOD_MICROS,
            IntStream.range(0, ExpiryCutoff.MAX_LOCKED_VALUES)
                .mapToObj(
                    i ->
                        new ExpiryCutoff.LockedValue(Key.of(keySetIndex + "k".repeat(4000) + i), 1))
                .toList()));
  }
}
