package io.probekv.server.storage;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.rocksdb.EnvOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDBException;
import org.rocksdb.SstFileWriter;

/** Writes one table file of users' keys, which must arrive in ascending order. */
final class TableWriter implements AutoCloseable {
  private final EnvOptions fileOptions;
  private final Options tableOptions;
  private final SstFileWriter writer;
  private final WriteBatchEncoder.@Nullable KeyListener onPut;

  /** The first failure. Later entries are ignored. */
  private @Nullable RocksDBException failure;

  TableWriter(RocksOptions options, WriteBatchEncoder.@Nullable KeyListener onPut) {
    this.onPut = onPut;
    // The file is then written back in steps like the database's own.
    fileOptions = new EnvOptions(options.database);
    tableOptions = new Options(options.database, options.data);
    writer = new SstFileWriter(fileOptions, tableOptions);
  }

  void writeFile(Path file, Consumer<TableWriter> content) throws RocksDBException {
    writer.open(file.toString());
    content.accept(this);
    if (failure != null) {
      throw failure;
    }
    writer.finish();
  }

  /** Takes the remaining bytes of two direct buffers. */
  void put(ByteBuffer key, ByteBuffer value) {
    if (onPut != null) {
      byte[] keyCopy = new byte[key.remaining()];
      key.get(key.position(), keyCopy);
      onPut.recordKey(keyCopy, 0, keyCopy.length);
    }
    try {
      if (failure == null) {
        writer.put(key, value);
      }
    } catch (RocksDBException e) {
      failure = e;
    }
  }

  void delete(byte[] key) {
    try {
      if (failure == null) {
        writer.delete(key);
      }
    } catch (RocksDBException e) {
      failure = e;
    }
  }

  @Override
  public void close() {
    writer.close();
    tableOptions.close();
    fileOptions.close();
  }
}
