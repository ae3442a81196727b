package io.probekv.server.storage;

import io.probekv.core.storage.log.SyncCounter;
import io.probekv.protocol.cluster.ClusterMap;
import java.io.Closeable;
import java.io.IOException;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;

/**
 * A {@link SyncCounter} in a shared memory file, so that an update needs no system call. The file
 * is named after the server, not the directory: every copy of the directory meets the same counter.
 */
final class MappedSyncCounter implements SyncCounter {
  private static final VarHandle LONG =
      MethodHandles.byteBufferViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final int EPOCH_OFFSET = 0;
  private static final int SEQUENCE_OFFSET = 8;

  /**
   * An inverted copy. The higher of the two counts, so that damage never lowers the sequence to
   * that of an old disk.
   */
  private static final int INVERTED_SEQUENCE_OFFSET = 16;

  private static final int LOG_ID_OFFSET = 24;
  private static final int SIZE_BYTES = 32;
  private final ByteBuffer memory;

  private MappedSyncCounter(ByteBuffer memory) {
    this.memory = memory;
  }

  static MappedSyncCounter open(Path directory, ServerIdentity identity) throws IOException {
    if (!Files.isDirectory(directory)) {
      return new MappedSyncCounter(ByteBuffer.allocateDirect(SIZE_BYTES));
    }
    Path file = resolveFile(directory, identity);
    try (FileChannel channel = openFile(directory, file)) {
      return new MappedSyncCounter(channel.map(FileChannel.MapMode.READ_WRITE, 0, SIZE_BYTES));
    }
  }

  /**
   * Claims {@code identity} on this machine until the result is closed. Two processes that shared a
   * counter could both take their directories for current. Call it after {@link #open}, because
   * closing any channel of a file releases its lock.
   */
  static Closeable lockIdentity(Path directory, ServerIdentity identity) throws IOException {
    if (!Files.isDirectory(directory)) {
      return () -> {};
    }
    return DataDirectory.lockChannel(
        openFile(directory, resolveFile(directory, identity)),
        "another process on this machine already runs as " + identity);
  }

  private static FileChannel openFile(Path directory, Path file) throws IOException {
    FileChannel channel =
        FileChannel.open(
            file,
            Set.of(
                StandardOpenOption.CREATE,
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                LinkOption.NOFOLLOW_LINKS),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    try {
      requireOwnership(directory, file);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
    return channel;
  }

  static Path resolveFile(Path directory, ServerIdentity identity) {
    return directory.resolve(
        "probekv-"
            + ClusterMap.formatClusterId(identity.clusterId())
            + "-"
            + identity.serverId()
            + ".v1");
  }

  /**
   * Every user can create files in the directory, so the owner is compared with that of a new file.
   */
  private static void requireOwnership(Path directory, Path file) throws IOException {
    Path reference = Files.createTempFile(directory, "probekv", ".tmp");
    try {
      if (!Files.getOwner(file, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(reference))) {
        throw new IOException("sync counter " + file + " belongs to another user; delete it");
      }
    } finally {
      Files.delete(reference);
    }
  }

  @Override
  public long getEpoch() {
    return (long) LONG.getVolatile(memory, EPOCH_OFFSET);
  }

  @Override
  public void setEpoch(long epoch) {
    LONG.setVolatile(memory, EPOCH_OFFSET, epoch);
  }

  @Override
  public long getLogId() {
    return (long) LONG.getVolatile(memory, LOG_ID_OFFSET);
  }

  @Override
  public void setLogId(long logId) {
    LONG.setVolatile(memory, LOG_ID_OFFSET, logId);
  }

  @Override
  public long getSequence() {
    return Math.max(
        (long) LONG.getVolatile(memory, SEQUENCE_OFFSET),
        ~(long) LONG.getVolatile(memory, INVERTED_SEQUENCE_OFFSET) & Long.MAX_VALUE);
  }

  @Override
  public void setSequence(long sequence) {
    LONG.setVolatile(memory, SEQUENCE_OFFSET, sequence);
    LONG.setVolatile(memory, INVERTED_SEQUENCE_OFFSET, ~sequence);
  }
}
