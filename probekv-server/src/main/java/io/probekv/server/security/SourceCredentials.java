package io.probekv.server.security;

import io.probekv.transport.ClientCredentials;
import io.probekv.transport.ReloadingSslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's server presents to the primary: the files in {@code source/} of its {@code
 * --tls-dir}, or without that directory its own credentials. Thread-safe.
 */
public final class SourceCredentials {
  private final @Nullable Path directory;
  private final @Nullable SSLContext ownContext;
  private @Nullable SSLContext sourceContext;

  /** Both arguments are null without TLS. */
  public SourceCredentials(@Nullable Path tlsDirectory, @Nullable SSLContext ownContext) {
    directory = tlsDirectory == null ? null : tlsDirectory.resolve("source");
    this.ownContext = ownContext;
  }

  /** Reads files. Throws {@link IllegalArgumentException} if it has never accepted any. */
  public synchronized @Nullable SSLContext loadContext() {
    if (directory == null || !Files.isDirectory(directory)) {
      return ownContext;
    }
    if (sourceContext == null) {
      sourceContext =
          new ReloadingSslContext(
              ClientCredentials.followFiles(directory, SourceCredentials::loadMatchingFiles));
    }
    return sourceContext;
  }

  private static ClientCredentials loadMatchingFiles(Path directory) {
    ClientCredentials credentials = ClientCredentials.loadFrom(directory);
    try {
      ServerCredentials.requireMatchingKey(
          directory.resolve("tls.crt"), directory.resolve("tls.key"));
    } catch (IOException e) {
      throw new IllegalArgumentException(e.getMessage(), e);
    }
    return credentials;
  }
}
