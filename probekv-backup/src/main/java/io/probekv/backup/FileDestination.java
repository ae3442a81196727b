package io.probekv.backup;

import io.probekv.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;

/** A backup to {@code FILE.partial}, which gets its name once it is complete. */
public final class FileDestination extends BackupDestination {
  private final Path file;
  private final Path partialFile;
  private final Path lockFile;
  private final FileChannel lock;
  private final FileChannel channel;
  private final @Nullable Object partialFileKey;

  /** Of the partial file's path and inode number. A device number can change at each mount. */
  private final int locationChecksum;

  public FileDestination(Path file) throws IOException {
    super(file.toString());
    this.file = file;
    requireAbsentFile();
    Path directory = file.toAbsolutePath().getParent();
    if (directory == null || !Files.isDirectory(directory)) {
      throw new IllegalArgumentException("directory " + directory + " does not exist");
    }
    partialFile = directory.resolve(file.getFileName() + ".partial");
    // Reading the partial file would release a lock on it.
    lockFile = directory.resolve(file.getFileName() + ".partial.lock");
    lock = BackupWriter.lockFile(lockFile, file);
    try {
      channel = openPartialFile(partialFile);
      partialFileKey = BackupWriter.findFileKey(partialFile);
      locationChecksum =
          BlockReader.computeChecksum(
              (partialFile.toRealPath() + ":" + Files.getAttribute(partialFile, "unix:ino"))
                  .getBytes(StandardCharsets.UTF_8));
    } catch (IOException e) {
      lock.close();
      throw e;
    }
  }

  private static FileChannel openPartialFile(Path partialFile) throws IOException {
    if (!Files.exists(partialFile) || Files.size(partialFile) == 0) {
      return BackupWriter.createPrivateFile(partialFile);
    }
    // Some file systems give every file one owner and mode, so a new file shows what to expect.
    Path newFile = partialFile.resolveSibling(partialFile.getFileName() + ".tmp");
    BackupWriter.createPrivateFile(newFile).close();
    String expected = describeAccess(newFile);
    Files.delete(newFile);
    String actual = describeAccess(partialFile);
    if (!actual.equals(expected)) {
      throw new IOException(
          "%s has %s, expected %s; delete it to start again"
              .formatted(partialFile, actual, expected));
    }
    return BackupWriter.openPrivateFile(partialFile);
  }

  private static String describeAccess(Path file) throws IOException {
    PosixFileAttributes attributes =
        Files.readAttributes(file, PosixFileAttributes.class, LinkOption.NOFOLLOW_LINKS);
    return "owner %s and mode %s"
        .formatted(attributes.owner(), PosixFilePermissions.toString(attributes.permissions()));
  }

  /** The runs of one file share a lease. A copy has its own, and so cannot end the original's. */
  @Override
  long computeLeaseId(long backupId) {
    return (backupId & (-1L << Integer.SIZE)) | Integer.toUnsignedLong(locationChecksum) | 1;
  }

  @Override
  @Nullable BackupState resumeBackup() throws IOException {
    if (channel.size() <= BackupBlock.SIGNATURE.length()) {
      return null;
    }
    long intactBytes = measureIntactBytes();
    BackupState state = null;
    try (BlockReader reader = new BlockReader(partialFile, intactBytes)) {
      for (BlockReader.LocatedBlock next; (next = reader.readBlock()) != null; ) {
        if (next.block() instanceof BackupBlock.Header header) {
          state = BackupState.createEmpty(header);
        } else if (state != null) {
          state = state.addBlock(next.block());
        }
      }
      if (state != null) {
        channel.truncate(intactBytes).position(intactBytes);
        setOutput(state, new BackupWriter(Channels.newOutputStream(channel), reader.getChecksum()));
      }
    }
    return state;
  }

  /** Returns the length up to the first torn block, or up to the end block. */
  private long measureIntactBytes() throws IOException {
    try (BlockReader reader = new BlockReader(partialFile, channel.size())) {
      long intactBytes = reader.getOffset();
      try {
        for (BlockReader.LocatedBlock next;
            (next = reader.readBlock()) != null && !(next.block() instanceof BackupBlock.End); ) {
          intactBytes = reader.getOffset();
        }
      } catch (IOException tornBlock) {
        return intactBytes;
      }
      return intactBytes;
    }
  }

  @Override
  void startBackup(BackupBlock.Header header) throws IOException {
    setOutput(
        BackupState.createEmpty(header),
        BackupWriter.startFile(Channels.newOutputStream(channel.truncate(0)), header));
  }

  /** One sync of the whole file would stall every other writer to its disk. */
  @Override
  void syncBlocks() throws IOException {
    channel.force(false);
  }

  /** Gives the complete backup its name. */
  public void publishFile() throws IOException {
    // The rename would replace a file that was created during the backup.
    requireAbsentFile();
    BackupWriter.requireUnmovedFile(partialFile, partialFileKey);
    DurableFiles.moveAtomically(partialFile, file);
  }

  private void requireAbsentFile() {
    if (Files.exists(file, LinkOption.NOFOLLOW_LINKS)) {
      throw new IllegalArgumentException("backup file " + file + " already exists");
    }
  }

  @Override
  public void close() throws IOException {
    try (lock;
        channel) {
      if (Files.exists(partialFile) && Files.size(partialFile) == 0) {
        Files.delete(partialFile);
      }
      Files.deleteIfExists(lockFile);
    }
  }
}
