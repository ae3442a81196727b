package io.probekv.client.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.WireReader;
import java.util.List;

/**
 * Splits a stream into frames, each a 4-byte length and that many bytes, and emits one {@link
 * WireReader} per frame. A reader owns its bytes, so it may be kept or passed to another thread.
 */
public final class FrameDecoder extends ByteToMessageDecoder {
  private int maxFrameBytes;
  private boolean failed;

  /**
   * The first frame is limited to {@code maxFirstFrameBytes}, and the others to {@link
   * Limits#MAX_FRAME_BYTES}.
   */
  public FrameDecoder(int maxFirstFrameBytes) {
    this.maxFrameBytes = maxFirstFrameBytes;
  }

  @Override
  protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
    if (failed) {
      input.skipBytes(input.readableBytes());
    }
    if (input.readableBytes() < Integer.BYTES) {
      return;
    }
    long length = input.getUnsignedInt(input.readerIndex());
    if (length > maxFrameBytes) {
      failed = true;
      throw new MalformedMessageException(
          Limits.describeExcess("frame length", length, maxFrameBytes));
    }
    if (input.readableBytes() - Integer.BYTES >= length) {
      byte[] frame = new byte[(int) length];
      input.skipBytes(Integer.BYTES).readBytes(frame);
      maxFrameBytes = Limits.MAX_FRAME_BYTES;
      output.add(new WireReader(frame));
    }
  }
}
