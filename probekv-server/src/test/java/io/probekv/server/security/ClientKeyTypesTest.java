package io.probekv.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.OpenSslEngine;
import io.netty.handler.ssl.SslHandler;
import io.probekv.core.auth.Role;
import io.probekv.transport.ClientTls;
import io.probekv.transport.ReloadingSslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPairGenerator;
import java.util.List;
import java.util.function.Consumer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A user's key may be of any type that the JDK accepts, under an authority with a P-256 key. */
final class ClientKeyTypesTest {
  private static final String HOST = "db1";

  @TempDir Path root;
  private Path userDirectory;
  private Authenticator authenticator;

  @BeforeEach
  void createCredentials() throws IOException {
    CredentialDirectory credentials = CredentialDirectory.create(root, List.of(HOST));
    userDirectory = credentials.addUser("ann", Role.READ_WRITE);
    authenticator =
        Authenticator.loadFrom(credentials.getServerDirectory(), HOST, new SimpleMeterRegistry());
  }

  @ParameterizedTest
  @CsvSource({
    "EC, 256, true",
    "EC, 384, true",
    "RSA, 2048, true",
    "EC, 521, false",
    "Ed25519, 255, false",
    "Ed448, 448, false"
  })
  void bothPortsAcceptTheKeyByDefault(String algorithm, int bitCount, boolean isCommon)
      throws Exception {
    issueUserKey(algorithm, bitCount);
    SSLContext announcing = new ReloadingSslContext(userDirectory);
    SSLContext stock = ClientTls.loadContext(userDirectory).context();

    EmbeddedChannel announced = acceptUser(announcing, authenticator::secureChannelOnHello);
    assertThat(authenticator.findRole(announced)).isEqualTo(Role.READ_WRITE);
    assertThat(isNative(announced)).isEqualTo(isCommon && OpenSsl.isAvailable());
    assertThat(authenticator.findRole(acceptUser(stock, authenticator::secureChannelOnHello)))
        .isEqualTo(Role.READ_WRITE);
    assertThat(
            authenticator.findRole(
                acceptUser(stock, channel -> authenticator.secureChannel(channel, false))))
        .isEqualTo(Role.READ_WRITE);
  }

  @ParameterizedTest
  @CsvSource({"EC, 384, READ_WRITE", "Ed25519, 255,"})
  void nativeTlsAuthenticatesOnlyCommonKeys(String algorithm, int bitCount, Role expectedRole)
      throws Exception {
    assumeTrue(OpenSsl.isAvailable());
    issueUserKey(algorithm, bitCount);

    EmbeddedChannel accepted =
        acceptUser(
            ClientTls.loadContext(userDirectory).context(),
            channel -> authenticator.secureChannel(channel, true));

    assertThat(authenticator.findRole(accepted)).isEqualTo(expectedRole);
  }

  @Test
  void peersUseNativeTls() {
    EmbeddedChannel server = new EmbeddedChannel();
    authenticator.secureChannelOnHello(server);

    runHandshake(authenticator.getDialContext().newEngine(server.alloc(), HOST, 0), server);

    assertThat(authenticator.findRole(server)).isEqualTo(Role.SERVER);
    assertThat(isNative(server)).isEqualTo(OpenSsl.isAvailable());
  }

  private void issueUserKey(String algorithm, int bitCount) throws Exception {
    KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
    generator.initialize(bitCount);
    CertificateAuthority.Credential credential =
        new CertificateAuthority(
                new CertificateAuthority.Credential(
                    Files.readString(root.resolve("authority/ca.crt")),
                    Files.readString(root.resolve("authority/ca.key"))))
            .issueUser("ann", generator.generateKeyPair());
    Files.writeString(userDirectory.resolve("tls.crt"), credential.certificate());
    Files.writeString(userDirectory.resolve("tls.key"), credential.privateKey());
  }

  private static EmbeddedChannel acceptUser(
      SSLContext userContext, Consumer<EmbeddedChannel> initializer) {
    EmbeddedChannel accepted = new EmbeddedChannel();
    initializer.accept(accepted);
    SSLEngine engine = userContext.createSSLEngine(HOST, 0);
    engine.setUseClientMode(true);
    runHandshake(engine, accepted);
    return accepted;
  }

  private static void runHandshake(SSLEngine clientEngine, EmbeddedChannel accepted) {
    TrialHandshake.exchangeRecords(new EmbeddedChannel(new SslHandler(clientEngine)), accepted);
  }

  private static boolean isNative(EmbeddedChannel accepted) {
    return accepted.pipeline().get(SslHandler.class).engine() instanceof OpenSslEngine;
  }
}
