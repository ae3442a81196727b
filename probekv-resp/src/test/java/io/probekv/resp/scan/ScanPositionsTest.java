package io.probekv.resp.scan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ScanPositionsTest {
  private static final byte[] POSITION = {1, 2, 3};

  private final ScanPositions positions = new ScanPositions(100_000);

  @Test
  void connectionThatAbandonsScansLosesOnlyItsOwnCursors() {
    positions.tryAddPosition(1, POSITION, 0, "slow");

    LongStream.range(2, 10_000)
        .forEach(cursor -> positions.tryAddPosition(cursor, POSITION, 0, "busy"));

    assertThat(positions.findPosition(1)).isEqualTo(POSITION);
    assertThat(positions.findPosition(2)).isNull();
    assertThat(positions.findPosition(9_999)).isEqualTo(POSITION);
  }

  @Test
  void longScanKeepsItsTwoLatestCursorsAndEvictsNoOtherScan() {
    positions.tryAddPosition(-1, POSITION, 0, "shared");

    LongStream.range(1, 10_000)
        .forEach(cursor -> positions.tryAddPosition(cursor, POSITION, cursor - 1, "shared"));

    assertThat(
            LongStream.range(-1, 10_000).filter(cursor -> positions.findPosition(cursor) != null))
        .containsExactly(-1L, 9_998L, 9_999L);
  }

  @Test
  void manyConnectionsStayWithinTheLimit() {
    LongStream.range(1, 10_000)
        .forEach(cursor -> positions.tryAddPosition(cursor, new byte[1000], 0, "client " + cursor));

    assertThat(
            LongStream.range(1, 10_000)
                .filter(cursor -> positions.findPosition(cursor) != null)
                .count())
        .isBetween(50L, 100L);
  }
}
