package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.probekv.transport.FrameDecoder;
import org.junit.jupiter.api.Test;

class SlowFrameDetectorTest {
  private final LinkMonitor monitor = new LinkMonitor();
  private long nowMs;
  private final EmbeddedChannel channel =
      new EmbeddedChannel(
          new FrameDecoder(100), new SlowFrameDetector(() -> nowMs, monitor::recordSlowRead));

  private boolean receiveBytes(byte[] bytes) {
    nowMs += 100;
    channel.writeInbound(Unpooled.copiedBuffer(bytes));
    return monitor.isReceivingSlowMessage(nowMs);
  }

  @Test
  void onlyAFrameThatKeepsArrivingCounts() {
    assertThat(receiveBytes(new byte[] {0, 0, 0, 1, 7})).isFalse();
    assertThat(receiveBytes(new byte[] {0, 0, 0, 1, 7})).isFalse();
    assertThat(receiveBytes(new byte[] {0, 0, 0, 9, 7})).isFalse();
    assertThat(receiveBytes(new byte[] {7})).isTrue();
    assertThat(monitor.isReceivingSlowMessage(nowMs + 300)).isFalse();
    channel.finishAndReleaseAll();
  }
}
