package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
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

  /** The sequence number and the table files with which a store would open. */
  record Manifest(long sequence, List<LiveFileMetaData> tableFiles) {}

  private StoreFiles() {}

  /**
   * Reads the manifest of the store in {@code directory}. An open for writing would delete every
   * table file that a truncated or missing manifest does not list.
   */
  static Manifest readManifest(Path directory) throws IOException {
    if (!RocksDatabase.existsIn(directory)) {
      try (Stream<Path> files = Files.list(directory)) {
        if (files.anyMatch(file -> file.toString().endsWith(".sst"))) {
          throw new DamagedStorageException("the store has table files but no CURRENT file");
        }
      }
      return new Manifest(0, List.of());
    }
    try (Options options = new Options();
        DBOptions databaseOptions = new DBOptions();
        ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()) {
      List<ColumnFamilyDescriptor> families =
          RocksDB.listColumnFamilies(options, directory.toString()).stream()
              .map(name -> new ColumnFamilyDescriptor(name, familyOptions))
              .toList();
      // The list is empty after an error, which only the open reports.
      try (RocksDB database =
          RocksDB.openReadOnly(
              databaseOptions.setMaxOpenFiles(MAX_OPEN_FILES),
              directory.toString(),
              families.isEmpty()
                  ? List.of(
                      new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions))
                  : families,
              new ArrayList<>())) {
        return new Manifest(database.getLatestSequenceNumber(), database.getLiveFilesMetaData());
      }
    } catch (RocksDBException e) {
      throw RocksDatabase.convertError(e);
    }
  }

  /** Verifies every block of the table {@code file}, unless a compaction has deleted it. */
  static void verifyTable(Path file) {
    try (Options options = new Options();
        SstFileReader reader = new SstFileReader(options)) {
      reader.open(file.toString());
      reader.verifyChecksum();
    } catch (RocksDBException e) {
      if (Files.exists(file)) {
        throw RocksDatabase.convertError(e);
      }
    }
  }
}
