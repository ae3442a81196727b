package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.DBOptions;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileReader;

/**
 * Inspects RocksDB's files without changing them. Damage throws {@link DamagedStorageException}.
 */
final class StoreFiles {
  /** With a limit, RocksDB opens only a few table files at its start. */
  private static final int MAX_OPEN_FILES = 20;

  // RocksDB's log format: blocks of records, each after a checksum (4), a length (2) and a type
  // (1).
  private static final int BLOCK_BYTES = 32 << 10;
  private static final int RECORD_HEADER_BYTES = 7;
  private static final int MAX_RECORD_TYPE = 4;

  /** The varint tag of a manifest's database id (8193), the id's length (36), and the id. */
  private static final Pattern DATABASE_ID_FIELD =
      Pattern.compile("\\x81\\x40\\x24([0-9a-f-]{36})");

  /** The sequence number and the files with which a store would open. */
  record Manifest(long sequence, List<LiveFileMetaData> tableFiles, List<Path> blobFiles) {}

  private StoreFiles() {}

  /**
   * Reads the manifest of the store in {@code directory}. An open for writing would delete every
   * table file that a truncated or missing manifest does not list.
   */
  static Manifest readManifest(Path directory) throws IOException {
    return readManifest(directory, /* requiresTables= */ true);
  }

  /** Returns the table files that the manifest lists and {@code directory} lacks. */
  static List<LiveFileMetaData> listMissingTables(Path directory) throws IOException {
    return readManifest(directory, /* requiresTables= */ false).tableFiles().stream()
        .filter(table -> !DurableFiles.exists(Path.of(table.path(), table.fileName())))
        .toList();
  }

  private static Manifest readManifest(Path directory, boolean requiresTables) throws IOException {
    if (!RocksDatabase.existsIn(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        if (files.anyMatch(file -> file.toString().endsWith(".sst"))) {
          throw new DamagedStorageException("the store has table files but no CURRENT file");
        }
      }
      return new Manifest(0, List.of(), List.of());
    }
    checkRecordTypes(directory);
    try (Options options = new Options();
        DBOptions databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions =
            new ColumnFamilyOptions().setNumLevels(RocksOptions.LEVEL_COUNT)) {
      List<ColumnFamilyDescriptor> families =
          RocksDB.listColumnFamilies(options, directory.toString()).stream()
              .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
              .toList();
      // The list is empty after an error, which only the open reports.
      try (RocksDB database =
          RocksDB.openReadOnly(
              databaseOptions.setMaxOpenFiles(MAX_OPEN_FILES).setParanoidChecks(requiresTables),
              directory.toString(),
              families.isEmpty()
                  ? List.of(
                      new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions))
                  : families,
              new ArrayList<>())) {
        List<Path> blobFiles = BlobFiles.listFiles(database, directory);
        for (Path file : blobFiles) {
          if (!DurableFiles.exists(file)) {
            throw new DamagedStorageException("the blob file " + file + " is missing");
          }
        }
        return new Manifest(
            database.getLatestSequenceNumber(), database.getLiveFilesMetaData(), blobFiles);
      }
    } catch (RocksDBException e) {
      throw RocksErrors.convertError(e);
    }
  }

  /**
   * Returns the random id that RocksDB gave the store in {@code directory} at its creation, or null
   * if there is none. It is the first field of the manifest, which RocksDB must have verified. The
   * Java API does not expose it, and the copy in {@code IDENTITY} has no checksum.
   */
  static @Nullable String readDatabaseId(Path directory) throws IOException {
    if (!RocksDatabase.existsIn(directory)) {
      return null;
    }
    try (InputStream input = Files.newInputStream(directory.resolve(readManifestName(directory)))) {
      input.skipNBytes(RECORD_HEADER_BYTES);
      Matcher field =
          DATABASE_ID_FIELD.matcher(
              new String(input.readNBytes(BLOCK_BYTES), StandardCharsets.ISO_8859_1));
      return field.lookingAt() ? field.group(1) : null;
    }
  }

  private static String readManifestName(Path directory) throws IOException {
    return Files.readString(directory.resolve("CURRENT"), StandardCharsets.ISO_8859_1).strip();
  }

  /**
   * Rejects a record type that this store never writes to its manifest or its empty write-ahead
   * logs. RocksDB 11.8.1 loops on a recyclable type before it verifies the record's checksum.
   */
  private static void checkRecordTypes(Path directory) throws IOException {
    String manifestName = readManifestName(directory);
    for (String name : DurableFiles.listNames(directory)) {
      if (name.equals(manifestName) || name.matches("[0-9]+\\.log")) {
        try (InputStream input = Files.newInputStream(directory.resolve(name))) {
          for (byte[] block = input.readNBytes(BLOCK_BYTES);
              block.length > 0;
              block = input.readNBytes(BLOCK_BYTES)) {
            checkBlock(name, ByteBuffer.wrap(block).order(ByteOrder.LITTLE_ENDIAN));
          }
        }
      }
    }
  }

  private static void checkBlock(String fileName, ByteBuffer block) {
    while (block.remaining() >= RECORD_HEADER_BYTES) {
      int length = Short.toUnsignedInt(block.position(block.position() + Integer.BYTES).getShort());
      int type = Byte.toUnsignedInt(block.get());
      if (type > MAX_RECORD_TYPE) {
        throw new DamagedStorageException(
            "the store's " + fileName + " has a record of type " + type);
      }
      block.position(Math.min(block.limit(), block.position() + length));
    }
  }

  /** Verifies every block of the table {@code file}, unless a compaction has deleted it. */
  static void verifyTable(Path file) {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      if (DurableFiles.exists(file)) {
        throw RocksErrors.convertError(e);
      }
    }
  }
}
