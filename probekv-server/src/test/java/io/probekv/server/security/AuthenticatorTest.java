package io.probekv.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.Role;
import io.probekv.transport.ReloadingSslContext;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.GeneralSecurityException;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.bouncycastle.asn1.DERBitString;
import org.bouncycastle.asn1.pkcs.PKCSObjectIdentifiers;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.x509.AlgorithmIdentifier;
import org.bouncycastle.asn1.x9.ECNamedCurveTable;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

final class AuthenticatorTest {
  /** Files that a reload must refuse. */
  enum Mistake {
    OLD_KEY,
    MISMATCHED_SEC1_KEY,
    MISMATCHED_PKCS1_KEY,
    EXPIRED_CERTIFICATE,
    CERTIFICATE_OF_ANOTHER_AUTHORITY,
    DIRECTORY_OF_ANOTHER_AUTHORITY,
    ANOTHER_AUTHORITY_FILE,
    CERTIFICATE_OF_A_USER,
    CERTIFICATE_OF_ANOTHER_HOST,
    EMPTY_CERTIFICATE,
    MISSING_USER_FILE
  }

  private final SimpleMeterRegistry meters = new SimpleMeterRegistry();
  @TempDir Path root;
  private CredentialDirectory credentials;
  private Path directory;
  private Path foreignDirectory;
  private byte[] password;

  @BeforeEach
  void createCredentials() throws IOException {
    credentials = CredentialDirectory.create(root, List.of("db1"));
    Path passwordFile = credentials.addUser("ann", Role.ADMIN).resolve("password");
    password = Files.readString(passwordFile).strip().getBytes(StandardCharsets.UTF_8);
    directory = credentials.getServerDirectory();
    CredentialDirectory foreign =
        CredentialDirectory.create(root.resolve("foreign"), List.of("db1"));
    foreign.addUser("bob", Role.ADMIN);
    foreignDirectory = foreign.getServerDirectory();
  }

  @Test
  void clientUsesRenewedFilesAndKeepsItsCredentialsWhileTheyAreIncomplete() throws IOException {
    SslContext server = ServerCredentials.loadFrom(foreignDirectory).acceptContext();
    SslContext client = wrapContext(new ReloadingSslContext(directory));
    assertThat(TrialHandshake.findFailure(client, server, "db1")).isNotNull();

    copyFiles(foreignDirectory, "ca.crt", "tls.crt", "tls.key");
    assertThat(TrialHandshake.findFailure(client, server, "db1")).isNull();

    Files.writeString(directory.resolve("tls.key"), "");
    assertThat(TrialHandshake.findFailure(client, server, "db1")).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void internalClientsNeverUseRefusedFiles(Mistake mistake) throws Exception {
    SslContext server = ServerCredentials.loadFrom(directory).acceptContext();
    Authenticator authenticator = loadAsMember();
    SslContext client = wrapContext(authenticator.createClientContext());

    applyMistake(mistake);
    reloadFiles(authenticator);

    assertThat(TrialHandshake.findFailure(client, server, "db1")).isNull();
  }

  @Test
  void standbyKeepsItsSourceCredentialsUntilTheNewKeyArrives() throws IOException {
    SslContext primary = ServerCredentials.loadFrom(directory).acceptContext();
    SslContext foreignPrimary = ServerCredentials.loadFrom(foreignDirectory).acceptContext();
    Files.createSymbolicLink(root.resolve("source"), directory);
    SourceCredentials source = new SourceCredentials(root, null);
    assertThat(TrialHandshake.findFailure(wrapContext(source.loadContext()), primary, "db1"))
        .isNull();

    copyFiles(foreignDirectory, "ca.crt", "tls.crt");
    SslContext client = wrapContext(source.loadContext());
    assertThat(TrialHandshake.findFailure(client, primary, "db1")).isNull();

    copyFiles(foreignDirectory, "tls.key");
    assertThat(TrialHandshake.findFailure(client, foreignPrimary, "db1")).isNull();
  }

  @Test
  void peerConnectionsVerifyTheHostName() throws IOException {
    ServerCredentials loaded = ServerCredentials.loadFrom(directory);
    SSLEngine engine = loaded.dialContext().newEngine(ByteBufAllocator.DEFAULT, "db2", 7400);

    assertThat(engine.getSSLParameters().getEndpointIdentificationAlgorithm()).isEqualTo("HTTPS");
    assertThat(TrialHandshake.findFailure(loaded.dialContext(), loaded.acceptContext(), "db1"))
        .isNull();
    assertThat(TrialHandshake.findFailure(loaded.dialContext(), loaded.acceptContext(), "db2"))
        .isNotNull();
  }

  @Test
  void filesAreLoadedOnlyAfterTwoPollsAgree() throws IOException {
    Authenticator authenticator = loadAsMember();

    copyFiles(foreignDirectory, "users.txt");
    authenticator.pollFiles();
    assertThat(authenticator.authenticate("ann", password)).returns(Role.ADMIN, Grant::role);

    authenticator.pollFiles();
    assertThat(authenticator.authenticate("ann", password)).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void unusableFilesChangeNothingUntilTheyAreCorrected(Mistake mistake) throws Exception {
    Authenticator authenticator = loadAsMember();
    SslContext original = authenticator.getDialContext();
    String users = Files.readString(directory.resolve("users.txt"));

    applyMistake(mistake);
    reloadFiles(authenticator);

    assertThat(authenticator.getDialContext()).isSameAs(original);
    assertThat(authenticator.authenticate("ann", password)).returns(Role.ADMIN, Grant::role);
    assertThat(authenticator.findProblem()).isNull();
    assertThat(meters.get("probekv.credentials.refused").gauge().value()).isEqualTo(1);

    credentials.issueServerCredential(List.of("db1", "db2"));
    Files.writeString(directory.resolve("users.txt"), users);
    reloadFiles(authenticator);

    assertThat(authenticator.getDialContext()).isNotSameAs(original);
    assertThat(meters.get("probekv.credentials.refused").gauge().value()).isZero();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "MISSING_USER_FILE")
  void revocationAppliesWhileTheCertificatesAreRefused(Mistake mistake) throws Exception {
    Path userFile = directory.resolve("users.txt");
    String otherUser = UserFile.formatLine("eve", Role.READ_ONLY, "secret");
    Files.writeString(userFile, otherUser, StandardOpenOption.APPEND);
    Authenticator authenticator = loadAsMember();
    applyMistake(mistake);
    reloadFiles(authenticator);
    Files.writeString(userFile, otherUser);
    reloadFiles(authenticator);

    assertThat(authenticator.authenticate("ann", password)).isNull();
    assertThat(meters.get("probekv.credentials.refused").gauge().value()).isEqualTo(1);
  }

  @Test
  void emptyUserFileRevokesTheLastUser() throws IOException {
    Authenticator authenticator = loadAsMember();
    Files.writeString(directory.resolve("users.txt"), "");
    reloadFiles(authenticator);

    assertThat(authenticator.authenticate("ann", password)).isNull();
  }

  @Test
  void matchingSec1KeyIsAccepted() throws IOException {
    Authenticator authenticator = loadAsMember();
    SslContext original = authenticator.getDialContext();

    try (PEMParser parser = new PEMParser(Files.newBufferedReader(directory.resolve("tls.key")))) {
      writeTraditionalKey((PrivateKeyInfo) parser.readObject());
    }
    reloadFiles(authenticator);

    assertThat(authenticator.getDialContext()).isNotSameAs(original);
  }

  @Test
  void expiredCertificateIsReportedAndCanBeRenewed() throws Exception {
    applyMistake(Mistake.EXPIRED_CERTIFICATE);
    Authenticator authenticator = loadAsMember();
    assertThat(authenticator.findProblem()).contains("expired");

    credentials.issueServerCredential(List.of("db1"));
    reloadFiles(authenticator);

    assertThat(authenticator.findProblem()).isNull();
  }

  @Test
  void anotherAuthorityIsAcceptedOnceThePreviousFileListsIt() throws IOException {
    Authenticator authenticator = loadAsMember();
    Files.writeString(
        directory.resolve("ca.crt"),
        Files.readString(foreignDirectory.resolve("ca.crt")),
        StandardOpenOption.APPEND);
    reloadFiles(authenticator);
    SslContext withBothAuthorities = authenticator.getDialContext();

    copyFiles(foreignDirectory, "tls.crt", "tls.key");
    reloadFiles(authenticator);

    assertThat(authenticator.getDialContext()).isNotSameAs(withBothAuthorities);
  }

  @Test
  void mismatchedKeyStopsTheStart() throws Exception {
    applyMistake(Mistake.MISMATCHED_SEC1_KEY);

    assertThatThrownBy(this::loadAsMember).hasMessageContaining("is not the key of tls.crt");
  }

  @Test
  void missingUserFileStopsTheStart() throws Exception {
    applyMistake(Mistake.MISSING_USER_FILE);

    assertThatThrownBy(this::loadAsMember).hasMessageContaining("users.txt is missing");
  }

  @Test
  void filesWorkAsEditorsSaveThem() throws IOException {
    for (String name :
        List.of(
            "authority/ca.crt",
            "authority/ca.key",
            "server/ca.crt",
            "server/tls.crt",
            "server/tls.key")) {
      Files.writeString(
          root.resolve(name),
          "\uFEFF" + Files.readString(root.resolve(name)).replace("\n", " \r\n"));
    }
    Files.writeString(
        directory.resolve("users.txt"),
        "# caf\u00E9\n",
        StandardCharsets.ISO_8859_1,
        StandardOpenOption.APPEND);
    CredentialDirectory.open(root).addUser("eve", Role.READ_ONLY);
    Authenticator authenticator = loadAsMember();

    assertThat(authenticator.findProblem()).isNull();
    assertThat(authenticator.authenticate("ann", password)).returns(Role.ADMIN, Grant::role);
  }

  private Authenticator loadAsMember() throws IOException {
    Authenticator authenticator = Authenticator.loadFrom(directory, "db1", meters);
    authenticator.markMember();
    return authenticator;
  }

  private static void reloadFiles(Authenticator authenticator) {
    authenticator.pollFiles();
    authenticator.pollFiles();
  }

  private void applyMistake(Mistake mistake) throws Exception {
    switch (mistake) {
      case OLD_KEY -> {
        String oldKey = Files.readString(directory.resolve("tls.key"));
        credentials.issueServerCredential(List.of("db1"));
        Files.writeString(directory.resolve("tls.key"), oldKey);
      }
      case MISMATCHED_SEC1_KEY -> writeTraditionalKey(generateKey("EC", 256));
      case MISMATCHED_PKCS1_KEY -> writeTraditionalKey(generateKey("RSA", 2048));
      case EXPIRED_CERTIFICATE -> {
        CertificateAuthority.Credential expired =
            new CertificateAuthority(
                    new CertificateAuthority.Credential(
                        Files.readString(root.resolve("authority/ca.crt")),
                        Files.readString(root.resolve("authority/ca.key"))))
                .issueServer(CertificateAuthority.parseHosts(List.of("db1")), Duration.ofHours(-1));
        Files.writeString(directory.resolve("tls.crt"), expired.certificate());
        Files.writeString(directory.resolve("tls.key"), expired.privateKey());
      }
      case CERTIFICATE_OF_ANOTHER_AUTHORITY -> copyFiles(foreignDirectory, "tls.crt", "tls.key");
      case DIRECTORY_OF_ANOTHER_AUTHORITY ->
          copyFiles(foreignDirectory, "ca.crt", "tls.crt", "tls.key", "users.txt");
      case ANOTHER_AUTHORITY_FILE -> copyFiles(foreignDirectory, "ca.crt");
      case CERTIFICATE_OF_A_USER -> copyFiles(root.resolve("users/ann"), "tls.crt", "tls.key");
      case CERTIFICATE_OF_ANOTHER_HOST -> credentials.issueServerCredential(List.of("db2"));
      case EMPTY_CERTIFICATE -> Files.writeString(directory.resolve("tls.crt"), "");
      case MISSING_USER_FILE -> Files.delete(directory.resolve("users.txt"));
    }
  }

  private static SslContext wrapContext(@Nullable SSLContext context) {
    return new JdkSslContext(
        context,
        true,
        null,
        IdentityCipherSuiteFilter.INSTANCE,
        null,
        ClientAuth.NONE,
        null,
        false);
  }

  private void copyFiles(Path source, String... names) throws IOException {
    for (String name : names) {
      Files.copy(
          source.resolve(name), directory.resolve(name), StandardCopyOption.REPLACE_EXISTING);
    }
  }

  private static PrivateKeyInfo generateKey(String algorithm, int bitCount)
      throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(bitCount);
    return PrivateKeyInfo.getInstance(generator.generateKeyPair().getPrivate().getEncoded());
  }

  /**
   * Writes {@code key} as OpenSSL's {@code -traditional} does: in SEC1 with its curve, or PKCS #1.
   */
  private void writeTraditionalKey(PrivateKeyInfo key) throws IOException {
    AlgorithmIdentifier algorithm = key.getPrivateKeyAlgorithm();
    PemObject pem = new PemObject("RSA PRIVATE KEY", key.getPrivateKey().getOctets());
    if (!algorithm.getAlgorithm().equals(PKCSObjectIdentifiers.rsaEncryption)) {
      BigInteger secret = ECPrivateKey.getInstance(key.parsePrivateKey()).getKey();
      byte[] point = ECNamedCurveTable.getByName("P-256").getG().multiply(secret).getEncoded(false);
      pem =
          new PemObject(
              "EC PRIVATE KEY",
              new ECPrivateKey(256, secret, new DERBitString(point), algorithm.getParameters())
                  .getEncoded());
    }
    try (PemWriter writer = new PemWriter(Files.newBufferedWriter(directory.resolve("tls.key")))) {
      writer.writeObject(pem);
    }
  }
}
