package io.probekv.backup;

import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.UnsupportedVersionException;
import io.probekv.server.storage.DurableFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Locale;

/**
 * The durable extent of a continuous backup. Whatever it covers must be intact, and whatever
 * follows is an unfinished write. So damage is never mistaken for the backup's end.
 *
 * @param fileCount the files are numbered from 1
 * @param lastFileBytes the durable length of the last file
 */
record Manifest(int formatVersion, BackupState state, int fileCount, long lastFileBytes) {
  private static final int FORMAT_VERSION = 3;

  /** Precedes the format version if the header has a scope. */
  private static final byte ENVELOPE_MARKER = (byte) 0xFF;

  static final String FILE_NAME = "manifest";
  private static final Codec<Manifest> CODEC = Codec.of(Manifest.class);
  private static final int MAX_BYTES = 1 << 16;

  Manifest(BackupState state, int fileCount, long lastFileBytes) {
    this(FORMAT_VERSION, state, fileCount, lastFileBytes);
  }

  static Path getDataFile(Path directory, int number) {
    return directory.resolve(String.format(Locale.ROOT, "%010d.backup", number));
  }

  static Manifest readFrom(Path directory) throws IOException {
    Path file = directory.resolve(FILE_NAME);
    if (!Files.exists(file)) {
      throw new IOException(file + " is missing");
    }
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_BYTES);
    }
    byte[] body = Arrays.copyOf(bytes, Math.max(0, bytes.length - Integer.BYTES));
    if (body.length == 0
        || ByteBuffer.wrap(bytes).getInt(body.length) != BlockReader.computeChecksum(body)) {
      throw new IOException(file + " is damaged: checksum mismatch");
    }
    if (body[0] != FORMAT_VERSION && body[0] != ENVELOPE_MARKER) {
      throw new IOException(
          file + " has format version " + body[0] + ", expected " + FORMAT_VERSION);
    }
    try {
      return CODEC.decode(body);
    } catch (UnsupportedVersionException e) {
      throw new IOException(file + " needs a newer release: " + e.getMessage(), e);
    }
  }

  void writeTo(Path directory) throws IOException {
    byte[] body = CODEC.encode(this);
    DurableFiles.replaceFile(
        directory.resolve(FILE_NAME),
        ByteBuffer.allocate(body.length + Integer.BYTES)
            .put(body)
            .putInt(BlockReader.computeChecksum(body))
            .array());
  }
}
