package io.probekv.server.storage;

import io.probekv.protocol.cluster.ClusterMap;
import java.io.ByteArrayInputStream;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Properties;
import org.jspecify.annotations.Nullable;

/** A server's data directory, locked against other processes while it is open. */
public final class DataDirectory implements Closeable {
  private static final String FORMAT_VERSION = "1";
  private static final String IDENTITY_FILE = "identity.properties";
  private final Path path;
  private final FileChannel lockChannel;

  private DataDirectory(Path path, FileChannel lockChannel) {
    this.path = path;
    this.lockChannel = lockChannel;
  }

  /** Creates {@code path} if necessary and locks it. */
  public static DataDirectory open(Path path) throws IOException {
    DurableFiles.createDirectories(path);
    FileChannel channel =
        FileChannel.open(path.resolve("lock"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException("data directory " + path + " is in use by another process");
      }
    } catch (IOException | OverlappingFileLockException e) {
      channel.close();
      throw e;
    }
    return new DataDirectory(path, channel);
  }

  public Path getPath() {
    return path;
  }

  /** Returns the identity, or null if the directory belongs to no cluster yet. */
  public @Nullable ServerIdentity readIdentity() throws IOException {
    Path file = path.resolve(IDENTITY_FILE);
    byte[] bytes = readFile(IDENTITY_FILE);
    if (bytes == null) {
      if (Files.exists(getStatePath())) {
        throw new IOException(
            file
                + " is missing, but "
                + getStatePath()
                + " exists; move the data directory away to rejoin as an empty server");
      }
      return null;
    }
    try {
      Properties properties = new Properties();
      properties.load(new ByteArrayInputStream(bytes));
      String version = properties.getProperty("format_version");
      if (!FORMAT_VERSION.equals(version)) {
        throw new IOException(
            file + " has format_version " + version + "; this release reads " + FORMAT_VERSION);
      }
      return new ServerIdentity(
          Long.parseUnsignedLong(properties.getProperty("cluster_id", ""), 16),
          Integer.parseInt(properties.getProperty("server_id", "")));
    } catch (IllegalArgumentException e) {
      throw new IOException(file + " has no valid cluster_id and server_id", e);
    }
  }

  /** Binds the directory to {@code identity}. It is an error if it is bound to another. */
  public void writeIdentity(ServerIdentity identity) throws IOException {
    ServerIdentity existing = readIdentity();
    if (existing != null && !existing.equals(identity)) {
      throw new IOException(
          "data directory " + path + " belongs to " + existing + ", not to " + identity);
    }
    String text =
        String.join(
            "\n",
            "format_version=" + FORMAT_VERSION,
            "cluster_id=" + ClusterMap.formatClusterId(identity.clusterId()),
            "server_id=" + identity.serverId(),
            "");
    writeFile(IDENTITY_FILE, text.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the contents of the file {@code name}, or null if it does not exist. */
  public byte @Nullable [] readFile(String name) throws IOException {
    Path file = path.resolve(name);
    return Files.notExists(file) ? null : Files.readAllBytes(file);
  }

  /** Replaces the file {@code name} atomically and durably. */
  public void writeFile(String name, byte[] contents) throws IOException {
    DurableFiles.moveAtomically(
        Files.write(path.resolve(name + ".tmp"), contents), path.resolve(name));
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
