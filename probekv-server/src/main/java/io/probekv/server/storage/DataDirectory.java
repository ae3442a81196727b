package io.probekv.server.storage;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A server's data directory, locked against other processes while it is open. */
public final class DataDirectory implements Closeable {
  private static final Logger LOGGER = LoggerFactory.getLogger(DataDirectory.class);
  private static final int MAX_IDENTITY_BYTES = 64 << 10;
  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /** Creates {@code path} if necessary and locks it. */
  public static DataDirectory open(Path path) throws IOException {
    boolean isNew = Files.notExists(path);
    DurableFiles.createDirectories(path);
    if (isNew) {
      restrictToOwner(path);
    }
    // The previous process may have ended between a file's rename and the directory's sync.
    DurableFiles.syncPath(path);
    FileChannel channel =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    return new DataDirectory(
        path, lockChannel(channel, "data directory " + path + " is in use by another process"));
  }

  static void restrictToOwner(Path directory) throws IOException {
    Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
  }

  /** Locks and returns {@code channel}, or closes it and throws {@code conflictMessage}. */
  static FileChannel lockChannel(FileChannel channel, String conflictMessage) throws IOException {
    try {
      if (channel.tryLock() == null) {
        throw new IOException(conflictMessage);
      }
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e;
    }
    return channel;
  }

  public Path getPath() {
    return path;
  }

  /**
   * Returns the identity, or null if the directory has none or every record of it is damaged.
   * Throws for another format version and for another program's files.
   */
  public @Nullable ServerIdentity readIdentity() throws IOException {
    ServerIdentity verified = readVerifiedIdentity();
    IdentityFile file = IdentityFile.parseText(readIdentityText());
    return verified == null && file != null ? file.identity() : verified;
  }

  /**
   * Throws unless the directory can belong to {@code identity}, which its own membership file
   * names.
   */
  public void checkSavedIdentity(ServerIdentity identity) throws IOException {
    ServerIdentity existing = readIdentity();
    // A file without a checksum may have one damaged digit.
    if (existing == null
        || readVerifiedIdentity() != null
        || !existing.differsInOneDigit(identity)) {
      requireMatch(existing, identity);
    }
  }

  /**
   * Throws unless the directory can belong to {@code identity}, which the cluster has assigned.
   * State without any record of its owner may be another server's, so it is quarantined.
   */
  public void acceptAssignedIdentity(ServerIdentity identity) throws IOException {
    ServerIdentity existing = readIdentity();
    requireMatch(existing, identity);
    if (existing == null && Files.exists(getStatePath())) {
      LOGGER.error(
          "No file names the owner of {}. It was moved to {}; the replicas will recover from their peers.",
          getStatePath(),
          new StateDirectory(this).quarantineDirectory());
    }
  }

  /**
   * Binds the directory to {@code identity}, and replaces a damaged file. It is an error if it is
   * bound to another.
   */
  public void writeIdentity(ServerIdentity identity) throws IOException {
    checkSavedIdentity(identity);
    String oldText = readIdentityText();
    String text = IdentityFile.formatText(identity);
    if (text.equals(oldText)) {
      return;
    }
    Path file = path.resolve(IdentityFile.NAME);
    IdentityFile oldFile = IdentityFile.parseText(oldText);
    if (Files.exists(file) && (oldFile == null || !oldFile.identity().equals(identity))) {
      LOGGER.warn("{} is damaged and was moved to {}", file, DurableFiles.quarantinePath(file));
    }
    DurableFiles.replaceFile(file, text.getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Returns the identity from the state's marker or from a file with a checksum, or null. */
  private @Nullable ServerIdentity readVerifiedIdentity() throws IOException {
    String text = readIdentityText();
    IdentityFile.checkVersion(path.resolve(IdentityFile.NAME), text);
    IdentityFile file = IdentityFile.parseText(text);
    StateDirectory state = new StateDirectory(this);
    ServerIdentity owner = state.readOwner();
    if (file != null && file.hasChecksum()) {
      requireMatch(owner, file.identity());
      return file.identity();
    }
    if (file == null
        && owner == null
        && !(Files.exists(getStatePath())
            ? state.hasOnlyKnownFiles()
            : IdentityFile.isRecognizable(text))) {
      throw new IOException(
          path
              + " is not a probekv data directory: it has an unknown "
              + IdentityFile.NAME
              + " or unknown files in state; choose another --data-dir");
    }
    return owner;
  }

  /** Returns the empty string for a missing file. */
  private String readIdentityText() throws IOException {
    Path file = path.resolve(IdentityFile.NAME);
    if (Files.notExists(file)) {
      return "";
    }
    try (InputStream input = Files.newInputStream(file)) {
      return new String(input.readNBytes(MAX_IDENTITY_BYTES), StandardCharsets.ISO_8859_1);
    }
  }

  private void requireMatch(@Nullable ServerIdentity existing, ServerIdentity expected)
      throws IOException {
    if (existing != null && !existing.equals(expected)) {
      throw new IOException(
          "data directory " + path + " belongs to " + existing + ", not to " + expected);
    }
  }

  /** Returns the directory that holds the log and the store. */
  Path getStatePath() {
    return path.resolve("state");
  }

  @Override
  public void close() throws IOException {
    lockChannel.close();
  }
}
