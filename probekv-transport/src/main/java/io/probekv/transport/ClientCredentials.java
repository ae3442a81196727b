package io.probekv.transport;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;

/**
 * The keys and the trust with which a client opens a connection.
 *
 * @param hasCommonKeys whether the client announces {@link CommonKeys}
 */
public record ClientCredentials(SSLContext context, boolean hasCommonKeys) {
  /** Throws {@link IllegalArgumentException} unless {@code directory} has valid PEM files. */
  public static ClientCredentials loadFrom(Path directory) {
    SSLContext context = ClientTls.loadContext(directory).context();
    try {
      return new ClientCredentials(context, CommonKeys.areUsedBy(directory));
    } catch (IOException replacedFile) {
      return new ClientCredentials(context, false);
    }
  }

  /**
   * Returns a thread-safe supplier that calls {@code load} now, and after each change of the files
   * in {@code directory}. If a later call throws {@link IllegalArgumentException}, the previous
   * credentials stay in use.
   */
  public static Supplier<ClientCredentials> followFiles(
      Path directory, Function<Path, ClientCredentials> load) {
    return new FileFollower(directory, load);
  }

  private static final class FileFollower implements Supplier<ClientCredentials> {
    private final Path directory;
    private final Function<Path, ClientCredentials> load;
    private List<String> contents = List.of();
    private ClientCredentials current;

    FileFollower(Path directory, Function<Path, ClientCredentials> load) {
      this.directory = directory;
      this.load = load;
      // The contents are read first, so that a change during the load causes another.
      contents = tryReadContents();
      current = load.apply(directory);
    }

    @Override
    public synchronized ClientCredentials get() {
      List<String> latest = tryReadContents();
      if (!latest.equals(contents)) {
        contents = latest;
        try {
          current = load.apply(directory);
        } catch (IllegalArgumentException incompleteFiles) {
          // The next change of a file causes another attempt.
        }
      }
      return current;
    }

    private List<String> tryReadContents() {
      try {
        return PemFiles.readContents(directory);
      } catch (IOException unreadableFile) {
        return contents;
      }
    }
  }
}
