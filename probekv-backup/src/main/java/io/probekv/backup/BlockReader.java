package io.probekv.backup;

import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.UnsupportedVersionException;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Reads and checks the blocks of one backup file in order, one in memory at a time. */
final class BlockReader implements Closeable {
  /** Where a checked block is, so that it can be read again in any order. */
  record Location(Path file, long offset, int length, int checksum) implements StoredBlocks {
    @Override
    public List<BackupBlock> readBlocks() throws IOException {
      try (FileChannel channel = FileChannel.open(file)) {
        byte[] bytes = Channels.newInputStream(channel.position(offset)).readNBytes(length);
        if (bytes.length != length || computeChecksum(bytes) != checksum) {
          throw new IOException("backup " + file + " was changed during the restore");
        }
        return List.of(BackupWriter.CODEC.decode(bytes));
      }
    }
  }

  /** A checked block. */
  record LocatedBlock(BackupBlock block, Location location) {}

  private final Path file;
  private final long endOffset;
  private final DataInputStream input;
  private final CRC32C checksum = new CRC32C();
  private final boolean isEarlierFormat;
  private long offset = BackupBlock.SIGNATURE.length();

  /** Reads the first {@code endOffset} bytes of {@code file}. */
  BlockReader(Path file, long endOffset) throws IOException {
    this.file = file;
    this.endOffset = endOffset;
    input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)));
    String signature = new String(input.readNBytes((int) offset), StandardCharsets.US_ASCII);
    isEarlierFormat = BackupBlock.EARLIER_SIGNATURES.contains(signature);
    if (!isEarlierFormat && !signature.equals(BackupBlock.SIGNATURE)) {
      input.close();
      throw new IOException(file + " is not a probekv backup of format version 1, 2 or 3");
    }
  }

  boolean isEarlierFormat() {
    return isEarlierFormat;
  }

  /** Returns the end of the last intact block. */
  long getOffset() {
    return offset;
  }

  /** Returns the checksum of the blocks so far. */
  CRC32C getChecksum() {
    return checksum;
  }

  /** Returns the next block, or null at the end. */
  @Nullable LocatedBlock readBlock() throws IOException {
    if (offset == endOffset) {
      return null;
    }
    try {
      int length = input.readInt();
      if (length < 0 || length > BackupBlock.MAX_BYTES) {
        throw createDamage("block length " + length + " is outside 0 to " + BackupBlock.MAX_BYTES);
      }
      if (offset + length + 2 * Integer.BYTES > endOffset) {
        throw new EOFException();
      }
      byte[] bytes = new byte[length];
      input.readFully(bytes);
      checksum.update(bytes);
      if (input.readInt() != (int) checksum.getValue()) {
        throw createDamage("checksum mismatch");
      }
      LocatedBlock block =
          new LocatedBlock(
              BackupWriter.CODEC.decode(bytes),
              new Location(file, offset + Integer.BYTES, length, computeChecksum(bytes)));
      offset += length + 2 * Integer.BYTES;
      return block;
    } catch (UnsupportedVersionException e) {
      throw new IOException("backup " + file + " needs a newer release: " + e.getMessage(), e);
    } catch (EOFException | MalformedMessageException e) {
      throw createDamage(Objects.requireNonNullElse(e.getMessage(), "the file is truncated"));
    }
  }

  IOException createDamage(String reason) {
    return new IOException("backup " + file + " is damaged near byte " + offset + ": " + reason);
  }

  static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes);
    return (int) checksum.getValue();
  }

  @Override
  public void close() throws IOException {
    input.close();
  }
}
