package io.probekv.server.resp;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.probekv.resp.codec.RespValue;
import io.probekv.server.net.ChannelErrors;
import org.jspecify.annotations.Nullable;

/** Encodes one connection's replies into chunks, and counts their memory until they are sent. */
final class ReplyWriter {
  private static final int INITIAL_OUTPUT_BYTES = 1024;
  private static final int OUTPUT_CHUNK_BYTES = 16 << 10;

  /** A larger chunk is written in slices, because only a whole write reports progress. */
  private static final int MAX_SLICE_BYTES = 32 << 10;

  private final Channel channel;
  private final Runnable onChunkSent;
  private @Nullable ByteBuf output;
  private long unsentBytes;
  private long unsentCapacityBytes;
  private long sentSliceCount;

  ReplyWriter(Channel channel, Runnable onChunkSent) {
    this.channel = channel;
    this.onChunkSent = onChunkSent;
    channel.closeFuture().addListener(closed -> releaseOutput());
  }

  /** Returns the bytes that were written to the channel, and that the socket has not accepted. */
  long getUnsentBytes() {
    return unsentBytes;
  }

  /** Returns the capacity of all buffers that hold replies. */
  long getBufferedBytes() {
    return unsentCapacityBytes + (output == null ? 0 : output.capacity());
  }

  long getSentSliceCount() {
    return sentSliceCount;
  }

  void writeReply(RespValue reply, boolean resp3) {
    if (!channel.isOpen()) {
      return;
    }
    if (output == null) {
      output =
          channel.alloc().ioBuffer(INITIAL_OUTPUT_BYTES + (int) RespValue.countPayloadBytes(reply));
    }
    reply.writeTo(output, resp3);
    if (output.readableBytes() >= OUTPUT_CHUNK_BYTES) {
      writeOutput();
    }
  }

  /** Flushes the channel. Behind unsent chunks, a partial one keeps filling until they are sent. */
  void flushReplies() {
    if (unsentBytes == 0) {
      writeOutput();
    }
    channel.flush();
  }

  /** Writes the partial chunk to the channel. */
  void writeOutput() {
    ByteBuf chunk = output;
    if (chunk == null) {
      return;
    }
    output = null;
    unsentBytes += chunk.readableBytes();
    unsentCapacityBytes += chunk.capacity();
    while (chunk.readableBytes() > MAX_SLICE_BYTES) {
      writeSlice(chunk.readRetainedSlice(MAX_SLICE_BYTES), 0);
    }
    writeSlice(chunk.readerIndex() == 0 ? chunk : chunk.slice(), chunk.capacity());
  }

  private void writeSlice(ByteBuf slice, int freedCapacityBytes) {
    int size = slice.readableBytes();
    channel
        .write(slice)
        .addListener(
            result -> {
              unsentBytes -= size;
              unsentCapacityBytes -= freedCapacityBytes;
              sentSliceCount++;
              if (!result.isSuccess()) {
                ChannelErrors.closeAfterError(channel, result.cause());
              } else if (unsentBytes == 0 && output != null) {
                channel.eventLoop().execute(this::flushReplies);
              }
              if (freedCapacityBytes > 0 || unsentBytes == 0) {
                onChunkSent.run();
              }
            });
  }

  private void releaseOutput() {
    if (output != null) {
      output.release();
      output = null;
    }
  }
}
