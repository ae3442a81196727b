package io.probekv.server.security;

import io.probekv.core.auth.KeyPatterns;
import io.probekv.core.auth.Role;
import io.probekv.transport.PemFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;

/**
 * The files of {@code probekv certs}: {@code authority/}, {@code server/} and {@code users/NAME/}.
 * Only their owner can read them.
 */
public final class CredentialDirectory {
  private static final int PASSWORD_BYTES = 24;
  private final Path root;
  private final String authorityCertificate;
  private final CertificateAuthority authority;

  private CredentialDirectory(Path root) throws IOException {
    this.root = root;
    authorityCertificate = PemFiles.readText(root.resolve("authority/ca.crt"));
    authority =
        new CertificateAuthority(
            new CertificateAuthority.Credential(
                authorityCertificate, PemFiles.readText(root.resolve("authority/ca.key"))));
  }

  /** Creates an authority and a server credential that is valid for {@code hosts}. */
  public static CredentialDirectory create(Path root, List<String> hosts) throws IOException {
    var hostNames = CertificateAuthority.parseHosts(hosts);
    if (Files.exists(root.resolve("authority")) || Files.exists(root.resolve("server"))) {
      throw new IOException(root + " already contains certificates; choose another directory");
    }
    CertificateAuthority.Credential credential = CertificateAuthority.createAuthority();
    writePrivateFile(root.resolve("authority/ca.crt"), credential.certificate());
    writePrivateFile(root.resolve("authority/ca.key"), credential.privateKey());
    CredentialDirectory directory = open(root);
    directory.writeCredential(
        directory.getServerDirectory(), directory.authority.issueServer(hostNames));
    writePrivateFile(directory.getServerDirectory().resolve(UserFile.NAME), "");
    return directory;
  }

  public static CredentialDirectory open(Path root) throws IOException {
    return new CredentialDirectory(root);
  }

  public Path getServerDirectory() {
    return root.resolve("server");
  }

  /** Replaces the server credential. */
  public void issueServerCredential(List<String> hosts) throws IOException {
    writeCredential(
        getServerDirectory(), authority.issueServer(CertificateAuthority.parseHosts(hosts)));
  }

  /**
   * Issues a certificate and a random password, lists the user for the servers, and returns the
   * user's directory.
   */
  public Path addUser(String name, Role role) throws IOException {
    return addUser(name, role, KeyPatterns.ALL, false);
  }

  /** Likewise, for a user with key patterns or batch priority. */
  public Path addUser(String name, Role role, KeyPatterns keys, boolean isBatch)
      throws IOException {
    if (!name.matches("[A-Za-z0-9][A-Za-z0-9_.-]{0,63}")) {
      throw new IllegalArgumentException(
          "name '"
              + name
              + "' must be 1 to 64 letters, digits, '_', '.' or '-', and start with a letter or digit");
    }
    Path directory = root.resolve("users").resolve(name);
    Path userFile = getServerDirectory().resolve(UserFile.NAME);
    // Listing a revoked name again would make its old certificate valid again.
    if (Files.exists(directory) || UserFile.readFrom(userFile).findRole(name) != null) {
      throw new IllegalArgumentException(
          "name '" + name + "' has already been issued; choose another");
    }
    byte[] randomBytes = new byte[PASSWORD_BYTES];
    new SecureRandom().nextBytes(randomBytes);
    String password = HexFormat.of().formatHex(randomBytes);
    writeCredential(directory, authority.issueUser(name));
    writePrivateFile(directory.resolve("password"), password + "\n");
    String content = Objects.requireNonNullElse(UserFile.readContent(userFile), "");
    writePrivateFile(
        userFile,
        UserFile.appendLine(content, UserFile.formatLine(name, role, password, keys, isBatch)));
    return directory;
  }

  private void writeCredential(Path directory, CertificateAuthority.Credential credential)
      throws IOException {
    writePrivateFile(directory.resolve("ca.crt"), authorityCertificate);
    writePrivateFile(directory.resolve("tls.crt"), credential.certificate());
    writePrivateFile(directory.resolve("tls.key"), credential.privateKey());
  }

  private static void writePrivateFile(Path file, String content) throws IOException {
    Files.createDirectories(file.getParent());
    if (!Files.exists(file)) {
      Files.createFile(
          file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    }
    Files.writeString(file, content);
  }
}
