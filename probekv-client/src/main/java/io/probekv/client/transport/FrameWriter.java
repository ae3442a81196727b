package io.probekv.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.probekv.protocol.wire.WireWriter;

/**
 * Batches messages into the frames that {@link FrameDecoder} reads. Used only on the channel's
 * event loop.
 */
public final class FrameWriter {
  private static final int INITIAL_CAPACITY = 1 << 10;
  private static final int TARGET_FRAME_BYTES = 64 << 10;
  private static final int MAX_RETAINED_CAPACITY = 4 * TARGET_FRAME_BYTES;

  private final Channel channel;
  private WireWriter frame = new WireWriter(INITIAL_CAPACITY);

  public FrameWriter(Channel channel) {
    this.channel = channel;
  }

  /** Returns the buffer to which the caller appends one whole message. */
  public WireWriter beginMessage() {
    if (frame.size() >= TARGET_FRAME_BYTES) {
      writeFrame();
    }
    return frame;
  }

  /** Sends all appended messages. The channel must be connected; a failed write closes it. */
  public void flush() {
    if (frame.size() > 0) {
      writeFrame();
    }
    channel.flush();
  }

  private void writeFrame() {
    ByteBuf buffer = channel.alloc().ioBuffer(Integer.BYTES + frame.size());
    buffer.writeInt(frame.size()).writeBytes(frame.getBuffer(), 0, frame.size());
    if (frame.getBuffer().length > MAX_RETAINED_CAPACITY) {
      frame = new WireWriter(INITIAL_CAPACITY);
    } else {
      frame.truncate(0);
    }
    channel.write(buffer).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }
}
