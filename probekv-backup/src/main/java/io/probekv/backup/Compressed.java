package io.probekv.backup;

import com.github.luben.zstd.Zstd;
import io.probekv.protocol.wire.Codec;

/** An encoded value as one Zstandard frame. */
public record Compressed(int originalBytes, byte[] frame) {
  private static final int LEVEL = 1;

  static <T> Compressed compressValue(Codec<T> codec, T value) {
    byte[] bytes = codec.encode(value);
    return new Compressed(bytes.length, Zstd.compress(bytes, LEVEL));
  }

  <T> T decodeValue(Codec<T> codec) {
    return codec.decode(Zstd.decompress(frame, originalBytes));
  }
}
