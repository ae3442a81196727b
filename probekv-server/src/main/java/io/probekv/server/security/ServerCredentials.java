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
import io.probekv.transport.PemFiles;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Principal;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.interfaces.ECPublicKey;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.jspecify.annotations.Nullable;

/**
 * The certificates and the key in a server's {@code --tls-dir} at one time.
 *
 * @param dialContext for connections to peers
 * @param clientContext for the server's requests through the client library
 * @param expirySeconds the Unix time at which the server's certificate or one of its issuers
 *     expires
 */
record ServerCredentials(
    SslContext acceptContext,
    SslContext dialContext,
    JdkSslContext clientContext,
    List<X509Certificate> chain,
    List<X509Certificate> authorities,
    long expirySeconds) {
  static ServerCredentials loadFrom(Path directory) throws IOException {
    Path certificateFile = directory.resolve("tls.crt");
    Path keyFile = directory.resolve("tls.key");
    Path authorityFile = directory.resolve("ca.crt");
    List<X509Certificate> chain = readCertificates(certificateFile);
    List<X509Certificate> authorities = readCertificates(authorityFile);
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
    requireMatchingKey(certificateFile, keyFile);
    SslProvider provider = selectProvider(chain, authorities);
    return new ServerCredentials(
        SslContextBuilder.forServer(
                PemFiles.openStream(certificateFile), PemFiles.openStream(keyFile))
            .sslProvider(provider)
            .trustManager(PemFiles.openStream(authorityFile))
            .clientAuth(ClientAuth.OPTIONAL)
            .protocols("TLSv1.3")
            .build(),
        ClientTls.createContext(directory, provider),
        clientContext,
        chain,
        authorities,
        expiryMs / 1000);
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
    String failure = TrialHandshake.findFailure(clientContext, acceptContext, host);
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
      return findIssuer(readCertificates(file), authorities) == null;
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

  /**
   * Prefers BoringSSL, whose records and handshakes take a fraction of the JDK's CPU time. It lacks
   * the JDK's rarer signature algorithms, and has no library for some platforms.
   */
  private static SslProvider selectProvider(
      List<X509Certificate> chain, List<X509Certificate> authorities) {
    boolean hasCommonKeys =
        Stream.concat(chain.stream(), authorities.stream())
            .map(X509Certificate::getPublicKey)
            .allMatch(
                key ->
                    key instanceof ECPublicKey curve
                        ? curve.getParams().getOrder().bitLength() <= 384
                        : key.getAlgorithm().equals("RSA"));
    return hasCommonKeys && OpenSsl.isAvailable() ? SslProvider.OPENSSL : SslProvider.JDK;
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

  private static List<X509Certificate> readCertificates(Path file) throws IOException {
    try (InputStream input = PemFiles.openStream(file)) {
      List<X509Certificate> certificates =
          CertificateFactory.getInstance("X.509").generateCertificates(input).stream()
              .map(X509Certificate.class::cast)
              .toList();
      if (certificates.isEmpty()) {
        throw new IOException(file + " contains no certificate");
      }
      return certificates;
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate", e);
    }
  }

  /** A handshake that verifies no certificate still verifies the signatures of the key. */
  private static void requireMatchingKey(Path certificateFile, Path keyFile) throws IOException {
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
