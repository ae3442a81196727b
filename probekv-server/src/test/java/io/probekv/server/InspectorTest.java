package io.probekv.server;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ContentionReport;
import io.probekv.protocol.Key;
import io.probekv.protocol.wire.Codec;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class InspectorTest {
  @Test
  void filterAppliesBeforeTheLimit() {
    List<ContentionReport> reports =
        IntStream.range(0, 150)
            .mapToObj(waitMs -> new ContentionReport(Key.of("k"), waitMs, 1, 1, 1, 1, 1, List.of()))
            .toList();

    assertThat(
            Inspector.selectLargest(
                reports,
                report -> report.waitMs() < 3,
                Comparator.comparingLong(ContentionReport::waitMs),
                2,
                Codec.of(ContentionReport.class)))
        .map(ContentionReport::waitMs)
        .containsExactly(2L, 1L);
  }
}
