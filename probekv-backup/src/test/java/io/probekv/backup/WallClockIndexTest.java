package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.feed.WallClockSample;
import java.time.Duration;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WallClockIndexTest {
  private static final long SECOND_MICROS = 1_000_000;

  private final WallClockIndex index = new WallClockIndex();

  @Test
  void backupWithoutSamplesUsesTheClustersTime() {
    assertThat(convertSeconds(1000)).isEqualTo(1000);
  }

  @ParameterizedTest
  @CsvSource({"-900000, 1000900000", "900000, 999100000"})
  void correctsAnOffsetBelowASecond(long offsetMicros, long expectedTimestamp) {
    index.addSample(new WallClockSample(1000 * SECOND_MICROS, offsetMicros));

    assertThat(index.convertToTimestamp(1000 * SECOND_MICROS)).isEqualTo(expectedTimestamp);
  }

  @Test
  void offsetBelow100MsKeepsTheFeedsTimesExact() {
    index.addSample(new WallClockSample(1000 * SECOND_MICROS, 90_000));

    assertThat(index.convertToTimestamp(1000 * SECOND_MICROS)).isEqualTo(1000 * SECOND_MICROS);
  }

  @Test
  void usesTheOffsetOfTheRequestedTime() {
    addSamples(1000, 1010, 6);
    addSamples(1620, 1640, -600);

    assertThat(convertSeconds(1005)).isEqualTo(999);
    assertThat(convertSeconds(1010)).isEqualTo(1004);
    assertThat(convertSeconds(1030)).isEqualTo(1630);
    assertThat(convertSeconds(1050)).isEqualTo(1650);
    assertThat(index.convertToUnixMicros(1630 * SECOND_MICROS)).isEqualTo(1030 * SECOND_MICROS);
  }

  @Test
  void convertsATimeWithoutSamplesOnlyIfTheOffsetStayedEqual() {
    addSamples(1000, 1010, 6);
    addSamples(1100, 1110, 6);
    addSamples(1200, 1210, 0);

    assertThat(convertSeconds(1056)).isEqualTo(1050);
    assertThatThrownBy(() -> convertSeconds(1150)).hasMessageContaining("ambiguous");
  }

  @Test
  void refusesATimeThatTheWallClocksShowedTwice() {
    addSamples(1000, 1100, 0);
    addSamples(1101, 1200, -50);

    assertThat(convertSeconds(1040)).isEqualTo(1040);
    assertThatThrownBy(() -> convertSeconds(1070)).hasMessageContaining("1070000000 or 1120000000");
  }

  @ParameterizedTest
  @CsvSource({"-3600 5 5, 5", "-3600 5 5, -3600", "0 5 5, 0", "5 5 600, 5", "5 5, 600", "5, 5"})
  void oneWrongClockHasNoEffect(String serverOffsetsSeconds, long hostOffsetSeconds) {
    addPoll(serverOffsetsSeconds, hostOffsetSeconds);

    assertThat(convertSeconds(1005)).isEqualTo(1000);
  }

  @ParameterizedTest
  @CsvSource({"-3600 5, 5", "-3600 5, -3600", "0, 5", "600, 5", "-60 5 60, 5"})
  void refusesATimeWithoutAMajorityOfClocks(String serverOffsetsSeconds, long hostOffsetSeconds) {
    addPoll(serverOffsetsSeconds, hostOffsetSeconds);
    addSamples(2000, 2010, 5);

    assertThatThrownBy(() -> convertSeconds(1005)).hasMessageContaining("ambiguous");
    assertThat(convertSeconds(2010)).isEqualTo(2005);
  }

  @ParameterizedTest
  @CsvSource({"5 3600", "-3600 5"})
  void pollWithoutAMajorityBetweenEqualOffsetsAffectsOnlyItsOwnTime(String serverOffsetsSeconds) {
    addSamples(900, 999, 5);
    addPoll(serverOffsetsSeconds, 5);
    addSamples(1001, 1100, 5);

    assertThat(convertSeconds(955)).isEqualTo(950);
    assertThat(convertSeconds(1055)).isEqualTo(1050);
    assertThatThrownBy(() -> convertSeconds(1005)).hasMessageContaining("ambiguous");
  }

  @Test
  void pollWithoutAMajorityBetweenDifferentOffsetsAffectsItsWholeRange() {
    addSamples(900, 999, 3600);
    addPoll("5 3600", 5);
    addSamples(1001, 1100, 5);

    assertThatThrownBy(() -> convertSeconds(1055)).hasMessageContaining("ambiguous");
  }

  @Test
  void serverThatAnswersLateBesideOneWrongClockLeavesNoAmbiguousTime() {
    Duration replyDelay = Duration.ofMillis(1500);
    index.addSample(
        WallClockPoller.confirmSample(
            timeout ->
                createSample(timeout.compareTo(replyDelay) > 0 ? "-3600 5 5" : "-3600 5", 5)));
    addSamples(1002, 1010, 5);

    assertThat(convertSeconds(1006)).isEqualTo(1001);
  }

  private void addPoll(String serverOffsetsSeconds, long hostOffsetSeconds) {
    index.addSample(
        WallClockPoller.confirmSample(
            timeout -> createSample(serverOffsetsSeconds, hostOffsetSeconds)));
  }

  private static WallClockSample createSample(String serverOffsetsSeconds, long hostOffsetSeconds) {
    long timestamp = 1000 * SECOND_MICROS;
    return WallClockPoller.combineSamples(
        Stream.of(serverOffsetsSeconds.split(" "))
            .map(offset -> new WallClockSample(timestamp, Long.parseLong(offset) * SECOND_MICROS))
            .toList(),
        timestamp + hostOffsetSeconds * SECOND_MICROS);
  }

  private void addSamples(long firstSeconds, long lastSeconds, long offsetSeconds) {
    for (long seconds = firstSeconds; seconds <= lastSeconds; seconds++) {
      index.addSample(new WallClockSample(seconds * SECOND_MICROS, offsetSeconds * SECOND_MICROS));
    }
  }

  private long convertSeconds(long unixSeconds) {
    return index.convertToTimestamp(unixSeconds * SECOND_MICROS) / SECOND_MICROS;
  }
}
