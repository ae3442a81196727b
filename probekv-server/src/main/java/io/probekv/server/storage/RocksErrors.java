package io.probekv.server.storage;

import io.probekv.core.storage.DamagedStorageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies and converts the exceptions of RocksDB. */
final class RocksErrors {
  private RocksErrors() {}

  static boolean isIncomplete(RocksDBException error) {
    return hasCode(error, Status.Code.Incomplete);
  }

  static boolean hasCode(RocksDBException error, Status.Code code) {
    return error.getStatus() != null && error.getStatus().getCode() == code;
  }

  /** The Java API has no code for CompactionTooLarge, which follows an earlier lack of space. */
  static void rethrowUnlessDeferred(RocksDBException error) {
    if (!hasCode(error, Status.Code.Undefined)) {
      rethrowUnlessFull(error);
    }
  }

  static void rethrowUnlessFull(RocksDBException error) {
    if (error.getStatus() == null || error.getStatus().getSubCode() != Status.SubCode.NoSpace) {
      throw convertError(error);
    }
  }

  static RuntimeException convertError(RocksDBException error) {
    String message = "RocksDB: " + error.getMessage();
    // RocksDB reports a missing manifest as an I/O error, with no subcode in Java. It reports any
    // failure to open a table file as a corruption, although the next attempt may succeed.
    if (message.contains("No such file or directory")
        || (hasCode(error, Status.Code.Corruption) && !message.contains("IO error"))) {
      return new DamagedStorageException(message, error);
    }
    return new UncheckedIOException(new IOException(message, error));
  }
}
