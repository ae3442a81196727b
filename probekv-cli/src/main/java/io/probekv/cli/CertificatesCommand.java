package io.probekv.cli;

import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.Role;
import io.probekv.server.security.CredentialDirectory;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code probekv certs create} and {@code probekv certs add-user}. */
@Command(name = "certs", description = "Create a cluster's certificates and users.")
final class CertificatesCommand {
  @Command(
      name = "create",
      description =
          "Create a certificate authority, the servers' credential, and the users admin, writer and reader.")
  void createCertificates(
      @Option(names = "--dir", required = true, paramLabel = "D", description = "Output directory.")
          Path directory,
      @Option(
              names = "--hosts",
              required = true,
              split = ",",
              paramLabel = "HOST",
              description =
                  "The servers' advertised names or IP addresses. A name may start with '*.'.")
          List<String> hosts)
      throws IOException {
    CredentialDirectory credentials = CredentialDirectory.create(directory, hosts);
    System.out.println("servers: --tls-dir " + credentials.getServerDirectory());
    issueUser(credentials, "admin", Role.ADMIN);
    issueUser(credentials, "writer", Role.READ_WRITE);
    issueUser(credentials, "reader", Role.READ_ONLY);
  }

  @Command(
      name = "add-user",
      description = "Issue a certificate and a password. Servers reload users.txt within 2 s.")
  void addUser(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "D",
              description = "The directory of 'certs create'.")
          Path directory,
      @Option(
              names = "--name",
              required = true,
              paramLabel = "NAME",
              description = "A name that was never used.")
          String name,
      @Option(
              names = "--role",
              required = true,
              paramLabel = "ROLE",
              description = "read-only, read-write or admin.")
          String role,
      @Option(
              names = "--keys",
              paramLabel = "PATTERN,...",
              description =
                  "Limit the user to the keys that match a glob pattern, such as '{*}:refund:*'.")
          @Nullable List<String> patterns,
      @Option(
              names = "--priority",
              paramLabel = "normal|batch",
              defaultValue = "normal",
              description = "With batch, the user's work yields to that of other users.")
          String priority)
      throws IOException {
    KeyPatterns keys =
        patterns == null ? KeyPatterns.ALL : KeyPatterns.parseList(String.join(",", patterns));
    issueUser(
        CredentialDirectory.open(directory),
        name,
        Role.parseUserRole(role),
        keys,
        Grant.isBatchPriority(priority));
  }

  @Command(
      name = "renew-server",
      description = "Replace the servers' certificate and key, to add hosts or before they expire.")
  void renewServer(
      @Option(
              names = "--dir",
              required = true,
              paramLabel = "D",
              description = "The directory of 'certs create'.")
          Path directory,
      @Option(
              names = "--hosts",
              required = true,
              split = ",",
              paramLabel = "HOST",
              description = "Every advertised name or IP address.")
          List<String> hosts)
      throws IOException {
    CredentialDirectory credentials = CredentialDirectory.open(directory);
    credentials.issueServerCredential(hosts);
    System.out.println(
        "Copy "
            + credentials.getServerDirectory()
            + " to the servers, which reload it within 2 s.");
  }

  private static void issueUser(CredentialDirectory credentials, String name, Role role)
      throws IOException {
    issueUser(credentials, name, role, KeyPatterns.ALL, false);
  }

  private static void issueUser(
      CredentialDirectory credentials, String name, Role role, KeyPatterns keys, boolean isBatch)
      throws IOException {
    System.out.println(
        "user "
            + name
            + " ("
            + role.getLabel()
            + "): --tls-dir "
            + credentials.addUser(name, role, keys, isBatch));
  }
}
