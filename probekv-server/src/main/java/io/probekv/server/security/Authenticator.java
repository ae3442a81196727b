package io.probekv.server.security;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.probekv.protocol.Printable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's TLS configuration, and the mapping from certificates and passwords to roles. It
 * follows changes to its files. Thread-safe.
 */
public final class Authenticator {
  /** No TLS: every connection has every permission. */
  public static final Authenticator INSECURE = new Authenticator(Path.of(""), null, List.of());

  private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);
  private static final long POLL_INTERVAL_MS = 1000;
  private static final int MAX_LOGGED_NAME_LENGTH = 64;

  /** What a connection was granted. */
  private record Grant(String user, Role role, String passwordDigest) {}

  private final Path directory;
  private final Map<Channel, Grant> grantsByChannel = new ConcurrentHashMap<>();
  private final AtomicLong lastFailureSecond = new AtomicLong(Long.MIN_VALUE);
  private volatile @Nullable ServerCredentials credentials;
  private List<String> loadedContents;
  private List<String> polledContents;

  private Authenticator(
      Path directory, @Nullable ServerCredentials credentials, List<String> contents) {
    this.directory = directory;
    this.credentials = credentials;
    loadedContents = contents;
    polledContents = contents;
  }

  /** Loads {@code ca.crt}, {@code tls.crt}, {@code tls.key} and {@code users.txt}. */
  public static Authenticator loadFrom(Path directory, MeterRegistry meters) throws IOException {
    List<String> contents = ServerCredentials.readContents(directory);
    Authenticator authenticator =
        new Authenticator(directory, ServerCredentials.loadFrom(directory), contents);
    Gauge.builder(
            "probekv.certificate.expiry.timestamp.seconds",
            () -> authenticator.getCredentials().expirySeconds())
        .register(meters);
    return authenticator;
  }

  /** Polls the files on {@code executor}, which must not be a loop. */
  public void watchFiles(ScheduledExecutorService executor) {
    if (credentials != null) {
      var unused =
          executor.scheduleWithFixedDelay(
              this::pollFiles, POLL_INTERVAL_MS, POLL_INTERVAL_MS, TimeUnit.MILLISECONDS);
    }
  }

  /** Loads changed files once two polls agree, so that no copy is in progress. */
  void pollFiles() {
    try {
      List<String> contents = ServerCredentials.readContents(directory);
      boolean isStable = contents.equals(polledContents);
      polledContents = contents;
      if (isStable && !contents.equals(loadedContents)) {
        loadedContents = contents;
        credentials = ServerCredentials.loadFrom(directory);
        LOG.info("Reloaded the credentials in {}", directory);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("Keeping the previous credentials: {}", Printable.escapeText(e.toString()));
    }
    grantsByChannel.forEach(this::closeIfRevoked);
  }

  private void closeIfRevoked(Channel channel, Grant grant) {
    UserFile users = getCredentials().users();
    if (users.findRole(grant.user()) != grant.role()
        || !users.formatDigest(grant.user()).equals(grant.passwordDigest())) {
      LOG.info(
          "Disconnecting {}, because user {} was removed or changed",
          channel.remoteAddress(),
          Printable.escapeText(grant.user()));
      var unused = channel.close();
    }
  }

  /** Closes {@code channel} when {@code user} is removed, or gets another role or password. */
  public void trackUser(Channel channel, String user, Role role) {
    if (role == Role.SERVER) {
      return;
    }
    Grant grant = new Grant(user, role, getCredentials().users().formatDigest(user));
    if (grantsByChannel.put(channel, grant) == null) {
      channel.closeFuture().addListener(closed -> grantsByChannel.remove(channel));
    }
  }

  /** Returns the context of connections to other servers, or null without TLS. */
  public @Nullable SslContext getDialContext() {
    return credentials == null ? null : getCredentials().dialContext();
  }

  /** Makes an accepted connection use TLS, if the server does. */
  public void secureChannel(Channel channel) {
    if (credentials != null) {
      channel.pipeline().addFirst(getCredentials().acceptContext().newHandler(channel.alloc()));
    }
  }

  /**
   * Returns the role that the connection's certificate grants, or null. A certificate with {@code
   * OU=server} is a server's. Any other has the role of the user named by its CN, so removing the
   * user revokes the certificate.
   */
  public @Nullable Role findRole(Channel channel) {
    if (credentials == null) {
      return Role.SERVER;
    }
    return getSubjectAttribute(channel, "OU").equals(Role.SERVER.getLabel())
        ? Role.SERVER
        : getCredentials().users().findRole(getSubjectAttribute(channel, "CN"));
  }

  /**
   * Returns the user named by the connection's certificate, or null if {@link #findRole} is null.
   * Without TLS it is {@code default}.
   */
  public @Nullable String findUser(Channel channel) {
    if (credentials == null) {
      return "default";
    }
    return findRole(channel) == null ? null : getSubjectAttribute(channel, "CN");
  }

  /** Returns the role of {@code user}, or null if {@code password} is wrong. */
  public @Nullable Role authenticate(String user, byte[] password) {
    Role role =
        credentials == null ? Role.SERVER : getCredentials().users().authenticate(user, password);
    if (role == null) {
      logFailure(user);
    }
    return role;
  }

  /** Logs that the certificate of {@code channel} grants no role. */
  public void logRefusedCertificate(Channel channel) {
    logFailure(getSubjectAttribute(channel, "CN"));
  }

  /** Logs at most one failure a second, because anyone can cause them. */
  private void logFailure(String user) {
    long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    if (lastFailureSecond.getAndSet(second) != second) {
      String name = user.substring(0, Math.min(user.length(), MAX_LOGGED_NAME_LENGTH));
      LOG.warn("Authentication failed for user '{}'", Printable.escapeText(name));
    }
  }

  private ServerCredentials getCredentials() {
    return Objects.requireNonNull(credentials);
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
