package io.probekv.server.security;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;

/**
 * A server's TLS configuration, and the mapping from certificates and passwords to roles.
 * Thread-safe.
 */
public final class Authenticator {
  /** No TLS: every connection has every permission. */
  public static final Authenticator INSECURE = new Authenticator(null, new UserFile());

  private final @Nullable SslContext sslContext;
  private final UserFile users;

  private Authenticator(@Nullable SslContext sslContext, UserFile users) {
    this.sslContext = sslContext;
    this.users = users;
  }

  /** Loads {@code ca.crt}, {@code tls.crt}, {@code tls.key} and {@code users.txt}. */
  public static Authenticator loadFrom(Path directory, MeterRegistry meters) throws IOException {
    long expirySeconds =
        Math.min(
            readExpirySeconds(directory.resolve("tls.crt")),
            readExpirySeconds(directory.resolve("ca.crt")));
    Gauge.builder("probekv.certificate.expiry.timestamp.seconds", () -> expirySeconds)
        .register(meters);
    SslContext context =
        SslContextBuilder.forServer(
                directory.resolve("tls.crt").toFile(), directory.resolve("tls.key").toFile())
            .trustManager(directory.resolve("ca.crt").toFile())
            .clientAuth(ClientAuth.OPTIONAL)
            .protocols("TLSv1.3")
            .build();
    return new Authenticator(context, UserFile.readFrom(directory.resolve(UserFile.NAME)));
  }

  /** Makes an accepted connection use TLS, if the server does. */
  public void secureChannel(Channel channel) {
    if (sslContext != null) {
      channel.pipeline().addFirst(sslContext.newHandler(channel.alloc()));
    }
  }

  /**
   * Returns the role that the connection's certificate grants, or null. A certificate with {@code
   * OU=server} is a server's. Any other has the role of the user named by its CN, so removing the
   * user revokes the certificate.
   */
  public @Nullable Role findRole(Channel channel) {
    if (sslContext == null) {
      return Role.SERVER;
    }
    return getSubjectAttribute(channel, "OU").equals(Role.SERVER.getLabel())
        ? Role.SERVER
        : users.findRole(getSubjectAttribute(channel, "CN"));
  }

  /**
   * Returns the user named by the connection's certificate, or null if {@link #findRole} is null.
   * Without TLS it is {@code default}.
   */
  public @Nullable String findUser(Channel channel) {
    if (sslContext == null) {
      return "default";
    }
    return findRole(channel) == null ? null : getSubjectAttribute(channel, "CN");
  }

  /** Returns the role of {@code user}, or null if {@code password} is wrong. */
  public @Nullable Role authenticate(String user, byte[] password) {
    return sslContext == null ? Role.SERVER : users.authenticate(user, password);
  }

  private static long readExpirySeconds(Path file) throws IOException {
    try (InputStream input = Files.newInputStream(file)) {
      return ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(input))
          .getNotAfter()
          .toInstant()
          .getEpochSecond();
    } catch (CertificateException e) {
      throw new IOException(file + " is not a PEM certificate", e);
    }
  }

  /** Returns an attribute of the peer certificate's subject, or the empty string. */
  private static String getSubjectAttribute(Channel channel, String type) {
    try {
      SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
      return new LdapName(session.getPeerPrincipal().getName())
          .getRdns().stream()
              .filter(part -> part.getType().equals(type))
              .map(part -> part.getValue().toString())
              .findFirst()
              .orElse("");
    } catch (SSLPeerUnverifiedException | InvalidNameException e) {
      return "";
    }
  }
}
