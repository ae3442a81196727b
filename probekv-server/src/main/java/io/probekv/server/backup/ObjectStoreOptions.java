package io.probekv.server.backup;

import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options with which a process reaches backups in an object store. */
public final class ObjectStoreOptions {
  private static final int MIN_KEY_BYTES = 32;
  private static final int MAX_KEY_BYTES = 4096;

  @Option(
      names = "--s3-endpoint",
      paramLabel = "URL",
      description =
          "The only object store for s3:// backups, such as https://s3.eu-west-1.amazonaws.com.")
  @Nullable String endpoint;

  @Option(
      names = "--backup-key-file",
      paramLabel = "FILE",
      description = "Encrypt s3:// backups with this secret of at least 32 random bytes.")
  @Nullable Path keyFile;

  /** Returns the endpoint without a final slash, or null. */
  public @Nullable URI parseEndpoint() {
    if (endpoint == null) {
      return null;
    }
    if (!endpoint.matches("https?://[A-Za-z0-9.:\\[\\]-]+(/[A-Za-z0-9._/-]*)?")) {
      throw new IllegalArgumentException(
          "--s3-endpoint must be http://HOST[:PORT] or https://HOST[:PORT], without credentials");
    }
    return URI.create(endpoint.replaceAll("/+$", ""));
  }

  /** Returns null, or a file that {@link #readSecret} has accepted. */
  public @Nullable Path checkKeyFile() throws IOException {
    if (keyFile != null) {
      readSecret(keyFile);
    }
    return keyFile;
  }

  /** Returns the contents of {@code file}, without a final line break. */
  public static byte[] readSecret(Path file) throws IOException {
    if (!Files.isReadable(file) || Files.isDirectory(file)) {
      throw new IllegalArgumentException("--backup-key-file " + file + " is not a readable file");
    }
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_KEY_BYTES + 1);
    }
    if (bytes.length < MIN_KEY_BYTES || bytes.length > MAX_KEY_BYTES) {
      throw new IllegalArgumentException(
          "--backup-key-file "
              + file
              + " must have "
              + MIN_KEY_BYTES
              + " to "
              + MAX_KEY_BYTES
              + " bytes; create one with 'openssl rand -hex 32'");
    }
    int length = bytes.length;
    while (length > MIN_KEY_BYTES && (bytes[length - 1] == '\n' || bytes[length - 1] == '\r')) {
      length--;
    }
    return Arrays.copyOf(bytes, length);
  }
}
