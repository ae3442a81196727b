package io.probekv.cli.common;

import io.probekv.client.ClientOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The credential option of every command that connects to servers. */
public final class TlsOptions {
  @Option(
      names = "--tls-dir",
      paramLabel = "DIR",
      defaultValue = "${env:PROBEKV_TLS_DIR}",
      description =
          "A user's directory with ca.crt, tls.crt and tls.key (default: $PROBEKV_TLS_DIR, or no TLS).")
  @Nullable Path tlsDirectory;

  public boolean hasCredentials() {
    return tlsDirectory != null;
  }

  /** Gives the command of {@code process} the same credentials. */
  public ProcessBuilder passCredentials(ProcessBuilder process) {
    if (tlsDirectory != null) {
      process.environment().put("PROBEKV_TLS_DIR", tlsDirectory.toString());
    }
    return process;
  }

  public ClientOptions createClientOptions() {
    return tlsDirectory == null
        ? ClientOptions.DEFAULT
        : ClientOptions.DEFAULT.withCredentials(tlsDirectory);
  }
}
