package io.probekv.backup;

import io.probekv.protocol.Limits;
import io.probekv.protocol.wire.Codec;
import java.io.BufferedOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Appends blocks to a backup file. Each block's checksum also covers all earlier blocks, so their
 * order is protected.
 */
final class BackupWriter implements BackupDestination.BlockSink {
  static final Codec<BackupBlock> CODEC = Codec.of(BackupBlock.class);

  private final CRC32C checksum;
  private final DataOutputStream output;

  /** Continues a file whose blocks so far have {@code checksum}. */
  BackupWriter(OutputStream destination, CRC32C checksum) {
    this.checksum = checksum;
    output = new DataOutputStream(new BufferedOutputStream(destination));
  }

  static BackupWriter startFile(OutputStream destination, BackupBlock.Header header)
      throws IOException {
    BackupWriter writer = new BackupWriter(destination, new CRC32C());
    writer.output.writeBytes(BackupBlock.SIGNATURE);
    writer.writeBlock(header);
    return writer;
  }

  /** Opens {@code file} for writing, and creates it for its owner only. */
  static FileChannel openPrivateFile(Path file) throws IOException {
    return openFile(file, StandardOpenOption.CREATE);
  }

  /** Replaces {@code file} by a new one, because others may own an existing one or have it open. */
  static FileChannel createPrivateFile(Path file) throws IOException {
    Files.deleteIfExists(file);
    return openFile(file, StandardOpenOption.CREATE_NEW);
  }

  private static FileChannel openFile(Path file, StandardOpenOption creation) throws IOException {
    return FileChannel.open(
        file,
        Set.of(creation, StandardOpenOption.WRITE, LinkOption.NOFOLLOW_LINKS),
        PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /** Returns what identifies the file at the path {@code file}, or null if there is none. */
  static @Nullable Object findFileKey(Path file) throws IOException {
    return Files.exists(file)
        ? Files.readAttributes(file, BasicFileAttributes.class).fileKey()
        : null;
  }

  /** Blocks go to an open file, whereas a manifest and a rename use its path. */
  static void requireUnmovedFile(Path file, @Nullable Object openFileKey) throws IOException {
    if (!Objects.equals(findFileKey(file), openFileKey)) {
      throw new IOException(file + " was moved or deleted; resume the backup at its new path");
    }
  }

  /** Opens and locks {@code lockFile}, or throws if another backup to {@code target} holds it. */
  static FileChannel lockFile(Path lockFile, Path target) throws IOException {
    FileChannel channel = openPrivateFile(lockFile);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IllegalStateException("another backup is writing " + target);
    }
    return channel;
  }

  @Override
  public void writeBlock(BackupBlock block) throws IOException {
    byte[] bytes = CODEC.encode(block);
    if (bytes.length > BackupBlock.MAX_BYTES) {
      throw new IOException(
          Limits.describeExcess("block size in bytes", bytes.length, BackupBlock.MAX_BYTES));
    }
    checksum.update(bytes);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.writeInt((int) checksum.getValue());
    output.flush();
  }
}
