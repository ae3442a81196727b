package io.probekv.core.replication.state;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AppendRatesTest {
  @Test
  void entriesCostTheTimeInWhichTheyWereAppended() {
    AppendRates rates = new AppendRates();
    for (int index = 11; index <= 1000; index++) {
      rates.recordAppend(index, index <= 20 ? 4_000_000 : 40_000);
      rates.endPeriod(index);
    }
    assertThat(rates.scaleToCurrentRate(10, 1000)).as("an earlier process's entry").isZero();
    assertThat(rates.scaleToCurrentRate(11, 1000)).isEqualTo(10);
    assertThat(rates.scaleToCurrentRate(20, 1000)).isEqualTo(10);
    assertThat(rates.scaleToCurrentRate(21, 1000)).isEqualTo(1000);
  }
}
