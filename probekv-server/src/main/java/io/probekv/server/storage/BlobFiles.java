package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.zip.CRC32C;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/** Lists and verifies RocksDB's blob files, which its Java API cannot verify. */
final class BlobFiles {
  // RocksDB's blob format: a header, records and a footer. Integers are little-endian.
  private static final int FILE_HEADER_BYTES = 30;
  private static final int FOOTER_BYTES = 32;

  /** The key's length (8), the value's length (8), an expiry time (8) and their checksum (4). */
  private static final int RECORD_PREFIX_BYTES = 28;

  private static final int CHECKSUM_MASK_DELTA = 0xA282EAD8;
  private static final int CHECKSUM_ROTATION = 15;

  private BlobFiles() {}

  /** Returns the blob files in the manifest of {@code database}, from the newest to the oldest. */
  static List<Path> listFiles(RocksDB database, Path directory) throws RocksDBException {
    return database.getLiveFiles(/* flushMemtable= */ false).files.stream()
        .filter(name -> name.endsWith(".blob"))
        .sorted(Comparator.comparing(String::length).thenComparing(name -> name).reversed())
        .map(name -> Path.of(directory.toString(), name))
        .toList();
  }

  /** Verifies every record of {@code file}, and returns its size, or 0 if it has been deleted. */
  static long verifyFile(Path file) {
    try (var input = new DataInputStream(new BufferedInputStream(Files.newInputStream(file)))) {
      long sizeBytes = Files.size(file);
      input.skipNBytes(FILE_HEADER_BYTES);
      long remainingBytes = sizeBytes - FILE_HEADER_BYTES - FOOTER_BYTES;
      byte[] buffer = new byte[64 << 10];
      while (remainingBytes > 0) {
        remainingBytes -= verifyRecord(input, remainingBytes, buffer);
      }
      CRC32C checksum = new CRC32C();
      checksum.update(input.readNBytes(FOOTER_BYTES - Integer.BYTES));
      requireChecksum(checksum, input.readInt());
      return sizeBytes;
    } catch (NoSuchFileException e) {
      return 0;
    } catch (EOFException e) {
      // RocksDB renames an obsolete file, and then truncates it in steps.
      if (Files.notExists(file)) {
        return 0;
      }
      throw new DamagedStorageException("the blob file " + file + " is damaged", e);
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Returns the record's size. Damage throws {@link EOFException}. */
  private static long verifyRecord(DataInputStream input, long maxBytes, byte[] buffer)
      throws IOException {
    long contentBytes = Long.reverseBytes(input.readLong()) + Long.reverseBytes(input.readLong());
    if (contentBytes < 0 || contentBytes > maxBytes) {
      throw new EOFException("a record has " + contentBytes + " bytes");
    }
    input.skipNBytes(RECORD_PREFIX_BYTES - 2 * Long.BYTES);
    int storedChecksum = input.readInt();
    CRC32C checksum = new CRC32C();
    for (long unreadBytes = contentBytes; unreadBytes > 0; unreadBytes -= buffer.length) {
      int length = (int) Math.min(unreadBytes, buffer.length);
      input.readFully(buffer, 0, length);
      checksum.update(buffer, 0, length);
    }
    requireChecksum(checksum, storedChecksum);
    return RECORD_PREFIX_BYTES + Integer.BYTES + contentBytes;
  }

  private static void requireChecksum(CRC32C checksum, int bigEndianChecksum) throws EOFException {
    int expected =
        Integer.rotateRight((int) checksum.getValue(), CHECKSUM_ROTATION) + CHECKSUM_MASK_DELTA;
    if (Integer.reverseBytes(bigEndianChecksum) != expected) {
      throw new EOFException("a checksum does not match");
    }
  }
}
