package io.probekv.cli.bench;

import io.probekv.client.ClientOptions;
import io.probekv.core.auth.Role;
import io.probekv.server.security.CredentialDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The credentials of servers on loopback, and of the benchmark as their administrator. */
record LoopbackCertificates(Path serverDirectory, ClientOptions clientOptions) {
  private static final String USER_NAME = "bench";

  static LoopbackCertificates openOrCreate(Path root) throws IOException {
    if (!Files.exists(root)) {
      CredentialDirectory.create(root, List.of("127.0.0.1")).addUser(USER_NAME, Role.ADMIN);
    }
    return new LoopbackCertificates(
        CredentialDirectory.open(root).getServerDirectory(),
        ClientOptions.DEFAULT.withCredentials(root.resolve("users").resolve(USER_NAME)));
  }
}
