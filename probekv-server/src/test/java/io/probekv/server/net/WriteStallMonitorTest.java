package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

final class WriteStallMonitorTest {
  @Test
  void unsentBytesAreCountedOnBothSidesOfTheWaterMark() {
    EmbeddedChannel channel = new EmbeddedChannel();
    for (int i = 0; i < 10; i++) {
      assertThat(WriteStallMonitor.countUnsentBytes(channel))
          .isEqualTo(channel.unsafe().outboundBuffer().totalPendingWriteBytes());
      var unused = channel.write(Unpooled.wrappedBuffer(new byte[10_000]));
    }
    assertThat(channel.isWritable()).isFalse();
  }
}
