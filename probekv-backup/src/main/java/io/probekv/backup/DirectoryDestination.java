package io.probekv.backup;

import io.probekv.server.storage.DurableFiles;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A continuous backup: numbered files that never change once the next exists, and a manifest. */
public final class DirectoryDestination extends BackupDestination {
  private static final long TARGET_FILE_BYTES = 256 << 20;

  private final Path directory;
  private final long targetFileBytes;
  private final FileChannel lock;
  private @Nullable FileChannel channel;
  private int fileCount;
  private @Nullable Object openFileKey;

  public DirectoryDestination(Path directory) throws IOException {
    this(directory, TARGET_FILE_BYTES);
  }

  DirectoryDestination(Path directory, long targetFileBytes) throws IOException {
    super(directory.toString());
    this.targetFileBytes = targetFileBytes;
    this.directory = directory;
    if (Files.exists(directory) && !Files.isDirectory(directory)) {
      throw new IllegalArgumentException(directory + " is not a directory");
    }
    if (!Files.exists(directory)) {
      DurableFiles.createDirectories(
          Objects.requireNonNull(directory.toAbsolutePath().getParent()));
      Files.createDirectories(
          directory,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
      DurableFiles.syncPath(directory.resolve(".."));
    }
    lock = BackupWriter.lockFile(directory.resolve("lock"), directory);
  }

  @Override
  @Nullable BackupState resumeBackup() throws IOException {
    if (!Files.exists(directory.resolve(Manifest.FILE_NAME)) && !hasDataFiles()) {
      return null;
    }
    Manifest manifest = Manifest.readFrom(directory);
    fileCount = manifest.fileCount();
    for (int number = 1; number <= fileCount; number++) {
      Path file = Manifest.getDataFile(directory, number);
      if (!Files.exists(file)
          || (number == fileCount && Files.size(file) < manifest.lastFileBytes())) {
        throw new IOException(file + " is missing or truncated; back up to a new directory");
      }
    }
    if (fileCount > 0) {
      try (FileChannel last =
          BackupWriter.openPrivateFile(Manifest.getDataFile(directory, fileCount))) {
        last.truncate(manifest.lastFileBytes()).force(true);
      }
    }
    startFile(manifest.state());
    return manifest.state();
  }

  private boolean hasDataFiles() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.anyMatch(file -> String.valueOf(file.getFileName()).matches("\\d{10}\\.backup"));
    }
  }

  @Override
  void startBackup(BackupBlock.Header header) throws IOException {
    BackupState state = BackupState.createEmpty(header);
    new Manifest(state, 0, 0).writeTo(directory);
    startFile(state);
  }

  @Override
  void syncBlocks() throws IOException {
    FileChannel synced = Objects.requireNonNull(channel);
    Manifest manifest;
    synchronized (this) {
      if (!isIntact()) {
        throw new IOException("cannot write " + directory + " after a failed write");
      }
      manifest = new Manifest(getState(), fileCount, synced.position());
      if (manifest.lastFileBytes() >= targetFileBytes) {
        // A resumed backup truncates the manifest's last file, which the next one declares final.
        syncFile(synced, manifest);
        synced.close();
        startFile(manifest.state());
        return;
      }
    }
    syncFile(synced, manifest);
  }

  private void syncFile(FileChannel file, Manifest manifest) throws IOException {
    file.force(true);
    Path path = Manifest.getDataFile(directory, fileCount);
    BackupWriter.requireUnmovedFile(path, openFileKey);
    manifest.writeTo(directory);
    BackupWriter.requireUnmovedFile(path, openFileKey);
  }

  @Override
  void completeRanges(boolean isResumed) throws IOException {
    IOException damage = !isResumed ? null : BackupIndex.findDirectoryDamage(directory);
    if (damage != null) {
      throw new IOException(damage.getMessage() + "; back up to a new directory", damage);
    }
  }

  private void startFile(BackupState state) throws IOException {
    FileChannel next = BackupWriter.createPrivateFile(Manifest.getDataFile(directory, ++fileCount));
    channel = next;
    openFileKey = BackupWriter.findFileKey(Manifest.getDataFile(directory, fileCount));
    setOutput(state, BackupWriter.startFile(Channels.newOutputStream(next), state.header()));
  }

  @Override
  public void close() throws IOException {
    try (lock) {
      if (channel != null) {
        channel.close();
      }
    }
  }
}
