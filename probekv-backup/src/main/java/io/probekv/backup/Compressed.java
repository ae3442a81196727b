package io.probekv.backup;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.WireWriter;
import java.util.Arrays;

/** An encoded value as one Zstandard frame. */
public record Compressed(int originalBytes, byte[] frame) {
  private static final int LEVEL = 1;

  static <T> Compressed compressValue(Codec<T> codec, T value, long expectedBytes) {
    WireWriter output = new WireWriter(Math.toIntExact(expectedBytes));
    codec.write(output, value);
    byte[] frame = new byte[Math.toIntExact(Zstd.compressBound(output.size()))];
    try (ZstdCompressCtx context = new ZstdCompressCtx().setLevel(LEVEL)) {
      int frameBytes =
          context.compressByteArray(frame, 0, frame.length, output.getBuffer(), 0, output.size());
      return new Compressed(output.size(), Arrays.copyOf(frame, frameBytes));
    }
  }

  <T> T decodeValue(Codec<T> codec) {
    return codec.decode(Zstd.decompress(frame, originalBytes));
  }
}
