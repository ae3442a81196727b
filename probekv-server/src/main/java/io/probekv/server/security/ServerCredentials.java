package io.probekv.server.security;

import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import io.probekv.core.auth.Role;
import io.probekv.transport.ClientTls;
import io.probekv.transport.CommonKeys;
import io.probekv.transport.PemFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.jspecify.annotations.Nullable;

/**
 * The certificates and the key in a server's {@code --tls-dir} at one time.
 *
 * @param acceptContext for clients with any key
 * @param nativeAcceptContext for clients with {@link CommonKeys}. It uses BoringSSL if this
 *     server's keys are common too, and the platform has the library.
 * @param dialContext for connections to peers
 * @param clientContext for the server's requests through the client library
 * @param expirySeconds the Unix time at which the server's certificate or one of its issuers
 *     expires
 */
record ServerCredentials(
    SslContext acceptContext,
    SslContext nativeAcceptContext,
    SslContext dialContext,
    JdkSslContext clientContext,
    boolean hasCommonKeys,
    List<X509Certificate> chain,
    List<X509Certificate> authorities,
    long expirySeconds) {
  static ServerCredentials loadFrom(Path directory) throws IOException {
    Path certificateFile = directory.resolve("tls.crt");
    List<X509Certificate> chain = PemFiles.readCertificates(certificateFile);
    List<X509Certificate> authorities = PemFiles.readCertificates(directory.resolve("ca.crt"));
    X509Certificate issuer = findIssuer(chain, authorities);
    long expiryMs = getExpiryMs(Objects.requireNonNullElse(issuer, authorities.get(0)));
    // Certificates beyond a trusted authority, such as a cross-signed root, are not verified.
    for (X509Certificate certificate : chain) {
      expiryMs = Math.min(expiryMs, getExpiryMs(certificate));
      if (findIssuer(List.of(certificate), authorities) != null) {
        break;
      }
    }
    JdkSslContext clientContext = ClientTls.loadContext(directory);
    requireMatchingKey(certificateFile, directory.resolve("tls.key"));
    SslContext acceptContext = createAcceptContext(directory, SslProvider.JDK);
    boolean hasCommonKeys = CommonKeys.areUsedBy(directory);
    boolean usesNativeTls = hasCommonKeys && OpenSsl.isAvailable();
    return new ServerCredentials(
        acceptContext,
        usesNativeTls ? createAcceptContext(directory, SslProvider.OPENSSL) : acceptContext,
        usesNativeTls ? ClientTls.loadNativeContext(directory) : clientContext,
        clientContext,
        hasCommonKeys,
        chain,
        authorities,
        expiryMs / 1000);
  }

  private static SslContext createAcceptContext(Path directory, SslProvider provider)
      throws IOException {
    return SslContextBuilder.forServer(
            PemFiles.openStream(directory.resolve("tls.crt")),
            PemFiles.openStream(directory.resolve("tls.key")))
        .sslProvider(provider)
        .trustManager(PemFiles.openStream(directory.resolve("ca.crt")))
        .clientAuth(ClientAuth.OPTIONAL)
        .protocols("TLSv1.3")
        .build();
  }

  private static long getExpiryMs(X509Certificate certificate) {
    return certificate.getNotAfter().toInstant().toEpochMilli();
  }

  boolean hasExpired() {
    return expirySeconds < Instant.now().getEpochSecond();
  }

  /** Returns why servers with these credentials cannot connect to one at {@code host}, or null. */
  @Nullable String findProblem(String host) {
    if (hasExpired()) {
      return "tls.crt or ca.crt expired at " + Instant.ofEpochSecond(expirySeconds);
    }
    if (!getAttribute(chain.get(0).getSubjectX500Principal(), "OU")
        .equals(Role.SERVER.getLabel())) {
      return "tls.crt is not a server's certificate: its subject lacks OU=server";
    }
    String failure = TrialHandshake.findFailure(clientContext, nativeAcceptContext, host);
    return failure == null
        ? null
        : "ca.crt does not verify tls.crt for host " + host + ": " + failure;
  }

  /** Returns why these credentials would lock out those who use {@code previous}, or null. */
  @Nullable String findConflict(ServerCredentials previous, boolean keepsAuthority) {
    return !keepsAuthority || findIssuer(chain, previous.authorities) != null
        ? null
        : "tls.crt is from an authority that the previous ca.crt does not list; changing the authority needs a restart";
  }

  /** Returns whether {@code file} holds a certificate that none of the authorities issued. */
  boolean isForeignCertificate(Path file) {
    try {
      return findIssuer(PemFiles.readCertificates(file), authorities) == null;
    } catch (IOException notACertificate) {
      return false;
    }
  }

  /** Returns an attribute of {@code subject}, or the empty string. */
  static String getAttribute(Principal subject, String type) {
    try {
      return new LdapName(subject.getName())
          .getRdns().stream()
              .filter(part -> part.getType().equals(type))
              .map(part -> part.getValue().toString())
              .findFirst()
              .orElse("");
    } catch (InvalidNameException e) {
      return "";
    }
  }

  /** Returns the one of {@code authorities} that signed a certificate of {@code chain}, or null. */
  private static @Nullable X509Certificate findIssuer(
      List<X509Certificate> chain, List<X509Certificate> authorities) {
    return authorities.stream()
        .filter(
            authority -> chain.stream().anyMatch(certificate -> isSignedBy(certificate, authority)))
        .max(Comparator.comparing(X509Certificate::getNotAfter))
        .orElse(null);
  }

  private static boolean isSignedBy(X509Certificate certificate, X509Certificate authority) {
    try {
      certificate.verify(authority.getPublicKey());
      return true;
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** A handshake that verifies no certificate still verifies the signatures of the key. */
  static void requireMatchingKey(Path certificateFile, Path keyFile) throws IOException {
    String failure =
        TrialHandshake.findFailure(
            SslContextBuilder.forClient()
                .keyManager(PemFiles.openStream(certificateFile), PemFiles.openStream(keyFile))
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build(),
            SslContextBuilder.forServer(
                    PemFiles.openStream(certificateFile), PemFiles.openStream(keyFile))
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .build(),
            null);
    if (failure != null) {
      throw new IOException(keyFile + " is not the key of tls.crt: " + failure);
    }
  }
}
