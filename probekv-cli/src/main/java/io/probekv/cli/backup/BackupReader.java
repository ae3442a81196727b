package io.probekv.cli.backup;

import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.MalformedMessageException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and checks a backup file, one block in memory at a time. */
final class BackupReader implements Closeable {
  private final Path file;
  private final long startedAtMs;
  private final DataInputStream input;
  private final CRC32C checksum = new CRC32C();
  private BackupBlock.@Nullable Trailer trailer;
  private long keyCount;

  /** Format 1 lifetimes count from {@code startedAtMs}, which an earlier pass read. */
  BackupReader(Path file, long startedAtMs) throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          "backup file " + file + " does not exist or is not a regular file");
    }
    this.file = file;
    this.startedAtMs = startedAtMs;
    input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    String signature =
        new String(input.readNBytes(BackupBlock.SIGNATURE.length()), StandardCharsets.US_ASCII);
    if (!List.of(BackupBlock.SIGNATURE, BackupBlock.FORMAT_1_SIGNATURE).contains(signature)) {
      input.close();
      throw new IOException(file + " is not a probekv backup of format version 1 or 2");
    }
  }

  /** Returns the next block's entries, or null once the whole file has proved intact. */
  @Nullable List<BackupEntry> readEntries() throws IOException {
    if (trailer != null) {
      return null;
    }
    try {
      BackupBlock block = readBlock();
      if (block instanceof BackupBlock.Trailer last) {
        if (last.keyCount() != keyCount || input.read() != -1) {
          throw new MalformedMessageException("the trailer does not match the rest of the file");
        }
        trailer = last;
        return null;
      }
      List<BackupEntry> entries =
          block instanceof BackupBlock.Format1Entries page
              ? page.entries().stream().map(entry -> entry.toEntry(startedAtMs)).toList()
              : ((BackupBlock.Entries) block).entries();
      keyCount += entries.size();
      return entries;
    } catch (EOFException | MalformedMessageException e) {
      String reason = Objects.requireNonNullElse(e.getMessage(), "the file is truncated");
      throw new IOException(
          "backup " + file + " is damaged after " + keyCount + " keys: " + reason, e);
    }
  }

  /** Describes the file, after {@link #readEntries} has returned null. */
  VerifiedBackup getBackup() {
    return new VerifiedBackup(file, Objects.requireNonNull(trailer), (int) checksum.getValue());
  }

  private BackupBlock readBlock() throws IOException {
    int length = input.readInt();
    if (length < 0 || length > Limits.MAX_FRAME_BYTES) {
      throw new MalformedMessageException(
          "block length " + length + " is outside 0 to " + Limits.MAX_FRAME_BYTES);
    }
    byte[] bytes = input.readNBytes(length);
    checksum.update(bytes);
    if (input.readInt() != (int) checksum.getValue()) {
      throw new MalformedMessageException("checksum mismatch");
    }
    return BackupWriter.CODEC.decode(bytes);
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
