package io.probekv.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
  @Test
  void rangesDoNotOverlapAlthoughNoServerHasBoundThem() {
    List<Integer> ports =
        IntStream.range(0, 60)
            .map(unused -> LoopbackPorts.findFreeRange(30))
            .flatMap(firstPort -> IntStream.range(firstPort, firstPort + 30))
            .boxed()
            .toList();
    assertThat(ports).doesNotHaveDuplicates();
  }
}
