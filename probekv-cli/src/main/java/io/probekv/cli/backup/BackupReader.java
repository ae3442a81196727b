package io.probekv.cli.backup;

import io.probekv.protocol.Limits;
import io.probekv.protocol.ScanEntry;
import io.probekv.protocol.wire.MalformedMessageException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.zip.CRC32C;

/** Reads and checks a backup file, one block in memory at a time. */
final class BackupReader {
  private BackupReader() {}

  /**
   * Passes each valid block's entries to {@code consumer}. Only a normal return shows that the file
   * is whole.
   */
  static BackupBlock.Trailer readBackup(Path file, Consumer<List<ScanEntry>> consumer)
      throws IOException {
    if (!Files.isRegularFile(file)) {
      throw new IllegalArgumentException(
          "backup file " + file + " does not exist or is not a regular file");
    }
    long keyCount = 0;
    try (DataInputStream input =
        new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      if (!BackupBlock.SIGNATURE.equals(
          new String(
              input.readNBytes(BackupBlock.SIGNATURE.length()), StandardCharsets.US_ASCII))) {
        throw new IOException(file + " is not a probekv backup of format version 1");
      }
      CRC32C checksum = new CRC32C();
      BackupBlock block = readBlock(input, checksum);
      while (block instanceof BackupBlock.Entries page) {
        consumer.accept(page.entries());
        keyCount += page.entries().size();
        block = readBlock(input, checksum);
      }
      BackupBlock.Trailer trailer = (BackupBlock.Trailer) block;
      if (trailer.keyCount() != keyCount || input.read() != -1) {
        throw new MalformedMessageException("the trailer does not match the rest of the file");
      }
      return trailer;
    } catch (EOFException | MalformedMessageException e) {
      throw new IOException(
          "backup "
              + file
              + " is damaged after "
              + keyCount
              + " keys: "
              + Objects.requireNonNullElse(e.getMessage(), "the file is truncated"),
          e);
    }
  }

  private static BackupBlock readBlock(DataInputStream input, CRC32C checksum) throws IOException {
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
}
