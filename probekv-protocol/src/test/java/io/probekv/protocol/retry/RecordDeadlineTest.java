package io.probekv.protocol.retry;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecordDeadlineTest {
  @ParameterizedTest
  @CsvSource({"1, 2000", "60000, 29500", "86400000, 330000"})
  void windowEndsWithHalfOfTheTtlOrTheLastAttempt(long recordTtlMs, long expectedMs) {
    assertThat(RecordDeadline.computeWindowMs(recordTtlMs, 30_000)).isEqualTo(expectedMs);
  }
}
