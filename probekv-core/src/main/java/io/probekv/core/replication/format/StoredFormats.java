package io.probekv.core.replication.format;

import io.probekv.protocol.wire.Codec;

/** Decodes stored records whose first component is their format version. */
final class StoredFormats {
  private StoredFormats() {}

  static int readVersion(Codec<?> codec, byte[] bytes) {
    return codec.openBody(bytes).readVarInt();
  }

  static <T> T decodeVersioned(Codec<T> codec, int supportedVersion, String name, byte[] bytes) {
    int version = readVersion(codec, bytes);
    if (version != supportedVersion) {
      throw new IllegalStateException(
          "the stored "
              + name
              + " has format version "
              + version
              + ", but this build reads version "
              + supportedVersion);
    }
    return codec.decode(bytes);
  }
}
