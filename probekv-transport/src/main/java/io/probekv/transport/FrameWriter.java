package io.probekv.transport;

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

  /** Larger native buffers are not pooled, and their page faults stall the event loop. */
  private static final int MAX_BUFFER_BYTES = 2 * TARGET_FRAME_BYTES;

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
    endFrame();
    channel.flush();
  }

  /** Makes the next message the first of its frame. */
  public void endFrame() {
    if (frame.size() > 0) {
      writeFrame();
    }
  }

  /** Writes a frame without messages, ahead of those that are appended but not yet written. */
  public void writeEmptyFrame() {
    channel
        .write(channel.alloc().ioBuffer(Integer.BYTES).writeInt(0))
        .addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
  }

  /** Like {@link #writeEmptyFrame}, and sends it at once. */
  public void sendEmptyFrame() {
    writeEmptyFrame();
    channel.flush();
  }

  private void writeFrame() {
    byte[] bytes = frame.getBuffer();
    int frameBytes = frame.size();
    if (bytes.length > MAX_RETAINED_CAPACITY) {
      frame = new WireWriter(INITIAL_CAPACITY);
    } else {
      frame.truncate(0);
    }
    int offset = 0;
    try {
      while (offset < frameBytes) {
        int length = Math.min(MAX_BUFFER_BYTES - Integer.BYTES, frameBytes - offset);
        ByteBuf buffer = channel.alloc().ioBuffer(Integer.BYTES + length);
        if (offset == 0) {
          buffer.writeInt(frameBytes);
        }
        buffer.writeBytes(bytes, offset, length);
        channel.write(buffer).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        offset += length;
      }
    } finally {
      // After a failed allocation, the receiver would read the next frame as the rest of this one.
      if (offset < frameBytes) {
        var unused = channel.close();
      }
    }
  }
}
