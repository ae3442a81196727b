package io.probekv.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.util.concurrent.FastThreadLocal;
import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Splits a stream into frames, each a 4-byte length and that many bytes, and emits one {@link
 * WireReader} per frame. Until {@link #reuseBuffer}, a reader owns its bytes, so it may be kept or
 * passed to another thread.
 */
public final class FrameDecoder extends ByteToMessageDecoder {
  /**
   * A large frame is collected in heap arrays of at least this size. In the input buffer it would
   * need unpooled native memory, whose page faults stall the event loop.
   */
  private static final int MIN_CHUNK_BYTES = 64 << 10;

  private static final int NO_FRAME = -1;

  private static final FastThreadLocal<byte[]> REUSED_BUFFER =
      new FastThreadLocal<>() {
        @Override
        protected byte[] initialValue() {
          return new byte[2 * MIN_CHUNK_BYTES];
        }
      };

  private final List<byte[]> chunks = new ArrayList<>(0);
  private int missingBytes = NO_FRAME;
  private int frameBytes;
  private int maxFrameBytes;
  private boolean failed;
  private boolean reusesBuffer;

  /**
   * The first frame is limited to {@code maxFirstFrameBytes}, and the others to {@link
   * Limits#MAX_FRAME_BYTES}.
   */
  public FrameDecoder(int maxFirstFrameBytes) {
    this.maxFrameBytes = maxFirstFrameBytes;
  }

  /**
   * Puts later frames into one buffer of the thread, which stays in the CPU's cache. The next
   * handler must then finish with each frame before it returns.
   */
  public void reuseBuffer() {
    reusesBuffer = true;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (failed) {
      input.skipBytes(input.readableBytes());
    }
    if (missingBytes == NO_FRAME) {
      if (input.readableBytes() < Integer.BYTES) {
        return;
      }
      readLength(input);
    }
    if (input.readableBytes() >= missingBytes) {
      output.add(new WireReader(finishFrame(input), 0, frameBytes));
    } else if (input.readableBytes() >= MIN_CHUNK_BYTES) {
      byte[] chunk = new byte[input.readableBytes()];
      input.readBytes(chunk);
      chunks.add(chunk);
      missingBytes -= chunk.length;
    }
  }

  private void readLength(ByteBuf input) {
    long length = input.readUnsignedInt();
    if (length > maxFrameBytes) {
      failed = true;
      throw new MalformedMessageException(
          Limits.describeExcess("frame length", length, maxFrameBytes));
    }
    frameBytes = (int) length;
    missingBytes = frameBytes;
    maxFrameBytes = Limits.MAX_FRAME_BYTES;
  }

  private byte[] finishFrame(ByteBuf input) {
    byte[] frame =
        reusesBuffer && frameBytes <= REUSED_BUFFER.get().length
            ? REUSED_BUFFER.get()
            : new byte[frameBytes];
    int offset = 0;
    for (byte[] chunk : chunks) {
      System.arraycopy(chunk, 0, frame, offset, chunk.length);
      offset += chunk.length;
    }
    input.readBytes(frame, offset, missingBytes);
    chunks.clear();
    missingBytes = NO_FRAME;
    return frame;
  }
}
