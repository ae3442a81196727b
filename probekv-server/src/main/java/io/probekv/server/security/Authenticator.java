package io.probekv.server.security;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import io.probekv.core.auth.AuditEvents;
import io.probekv.core.auth.AuditLog;
import io.probekv.core.auth.Grant;
import io.probekv.core.auth.PasswordVerifier;
import io.probekv.core.auth.Role;
import io.probekv.protocol.Printable;
import io.probekv.server.loop.FatalErrors;
import io.probekv.transport.Addresses;
import io.probekv.transport.ClientCredentials;
import io.probekv.transport.ConnectionOptions;
import io.probekv.transport.ReloadingSslContext;
import io.probekv.transport.TlsHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Pattern;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A server's TLS configuration, and the mapping from certificates and passwords to roles. It
 * follows changes to its files. Thread-safe.
 */
public final class Authenticator implements PasswordVerifier {
  /** No TLS: every connection has every permission. */
  public static final Authenticator INSECURE = new Authenticator(null, AuditLog.NONE);

  private static final Logger LOG = LoggerFactory.getLogger(Authenticator.class);
  private static final Pattern PASSWORD_PART = Pattern.compile("\\p{XDigit}{16}");
  private static final long POLL_INTERVAL_MS = 500;
  private static final int MAX_LOGGED_NAME_LENGTH = 64;

  private final @Nullable CredentialWatcher watcher;
  private final Map<Channel, List<Grant>> grantsByChannel = new ConcurrentHashMap<>();
  private final AtomicLong lastFailureSecond = new AtomicLong(Long.MIN_VALUE);

  private final AuditLog auditLog;

  private Authenticator(@Nullable CredentialWatcher watcher, AuditLog auditLog) {
    this.watcher = watcher;
    this.auditLog = auditLog;
  }

  /** Returns the authenticator to use instead, and audits the users that it starts with. */
  public Authenticator withAuditLog(AuditLog log) {
    if (watcher != null) {
      getUsers().listGrants().forEach(grant -> recordUserEvent(log, "user_loaded", grant, ""));
    }
    return new Authenticator(watcher, log);
  }

  @Override
  public AuditLog getAuditLog() {
    return auditLog;
  }

  /**
   * Loads {@code ca.crt}, {@code tls.crt}, {@code tls.key} and {@code users.txt} for a server that
   * advertises {@code host}.
   */
  public static Authenticator loadFrom(Path directory, String host, MeterRegistry meters)
      throws IOException {
    CredentialWatcher watcher = new CredentialWatcher(directory, host);
    Gauge.builder(
            "probekv.certificate.expiry.timestamp.seconds",
            () -> watcher.getCredentials().expirySeconds())
        .register(meters);
    Gauge.builder("probekv.credentials.refused", () -> watcher.hasRefusedFiles() ? 1 : 0)
        .register(meters);
    return new Authenticator(watcher, AuditLog.NONE);
  }

  /** Polls the files on {@code executor}, which must not be a loop. */
  public void watchFiles(ScheduledExecutorService executor) {
    if (watcher != null) {
      var unused =
          executor.scheduleWithFixedDelay(
              () -> FatalErrors.runOrHalt(this::pollFiles),
              POLL_INTERVAL_MS,
              POLL_INTERVAL_MS,
              TimeUnit.MILLISECONDS);
    }
  }

  void pollFiles() {
    UserFile earlierUsers = getUsers();
    Objects.requireNonNull(watcher).pollUsers();
    if (!earlierUsers.equals(getUsers())) {
      recordUserChanges(earlierUsers, getUsers());
    }
    grantsByChannel.forEach(
        (channel, grants) -> grants.forEach(grant -> closeIfRevoked(channel, grant)));
    watcher.pollFiles();
  }

  private void recordUserChanges(UserFile earlierUsers, UserFile users) {
    for (Grant grant : users.listGrants()) {
      Grant earlier = earlierUsers.findGrant(grant.user());
      if (earlier == null) {
        recordUserEvent(auditLog, "user_added", grant, "");
      } else if (!earlier.equals(grant)) {
        String passwordChange =
            earlier.passwordDigest().equals(grant.passwordDigest()) ? "" : "; new password";
        recordUserEvent(
            auditLog, "user_changed", grant, passwordChange + "; was " + describeRights(earlier));
      }
    }
    earlierUsers.listGrants().stream()
        .filter(earlier -> users.findGrant(earlier.user()) == null)
        .forEach(earlier -> recordUserEvent(auditLog, "user_removed", earlier, ""));
  }

  private static void recordUserEvent(AuditLog log, String name, Grant grant, String suffix) {
    log.recordEvent(
        new AuditLog.Event(
            grant.user(), "", name, AuditLog.Result.SUCCESS, describeRights(grant) + suffix));
  }

  private static String describeRights(Grant grant) {
    return "role " + grant.role().getLabel() + UserFile.formatAttributes(grant);
  }

  /** Returns why other servers cannot connect to this one with its credentials, or null. */
  public @Nullable String findProblem() {
    return watcher == null ? null : watcher.findProblem();
  }

  /** Blocks until {@link #findProblem} is null. The files must be watched. */
  public void waitUntilUsable() {
    while (findProblem() != null) {
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MS / 10));
    }
  }

  /** Makes later reloads refuse another authority. */
  public void markMember() {
    if (watcher != null) {
      watcher.markMember();
    }
  }

  private void closeIfRevoked(Channel channel, Grant grant) {
    if (grant.role() != Role.SERVER && !grant.equals(getUsers().findGrant(grant.user()))) {
      LOG.info(
          "Disconnecting {}, because user {} was removed or changed",
          channel.remoteAddress(),
          Printable.escapeText(grant.user()));
      var unused = channel.close();
    }
  }

  /**
   * Closes {@code channel} when a user of {@code grants} is removed, or its line changes. It
   * replaces the channel's earlier grants.
   */
  public void trackGrants(Channel channel, Collection<Grant> grants) {
    if (watcher != null && grantsByChannel.put(channel, List.copyOf(grants)) == null) {
      channel.closeFuture().addListener(closed -> grantsByChannel.remove(channel));
    }
  }

  /** Returns the context of connections to other servers, or null without TLS. */
  public @Nullable SslContext getDialContext() {
    return watcher == null ? null : getCredentials().dialContext();
  }

  /**
   * Returns a context for the server's long-lived clients, or null without TLS. Each connection
   * uses the credentials that the server has accepted at that time.
   */
  public @Nullable SSLContext createClientContext() {
    return watcher == null
        ? null
        : new ReloadingSslContext(
            () -> {
              ServerCredentials accepted = getCredentials();
              return new ClientCredentials(
                  accepted.clientContext().context(), accepted.hasCommonKeys());
            });
  }

  /** Returns the options for a request to another server, with the current credentials. */
  public ConnectionOptions createConnectionOptions() {
    return ConnectionOptions.DEFAULT.withSslContext(
        watcher == null ? null : getCredentials().clientContext().context());
  }

  /**
   * Makes an accepted connection use TLS, if the server does. The client may have any key, unless
   * {@code requiresCommonKeys}.
   */
  public void secureChannel(Channel channel, boolean requiresCommonKeys) {
    if (watcher != null) {
      channel.pipeline().addFirst(createTlsHandler(channel, requiresCommonKeys));
    }
  }

  /**
   * Like {@link #secureChannel}, for a client that may announce {@link
   * io.probekv.transport.CommonKeys}. Nothing may be written to {@code channel} before its first
   * input.
   */
  public void secureChannelOnHello(Channel channel) {
    if (watcher != null) {
      channel
          .pipeline()
          .addFirst(
              new TlsProviderSelector(hasCommonKeys -> createTlsHandler(channel, hasCommonKeys)));
    }
  }

  private SslHandler createTlsHandler(Channel channel, boolean hasCommonKeys) {
    ServerCredentials credentials = getCredentials();
    SslContext context =
        hasCommonKeys ? credentials.nativeAcceptContext() : credentials.acceptContext();
    TlsHandler handler = new TlsHandler(context.newEngine(channel.alloc()));
    String address = formatAddress(channel);
    handler
        .handshakeFuture()
        .addListener(
            handshake -> {
              if (handshake.cause() instanceof SSLHandshakeException) {
                recordFailedLogin("", address, "the TLS handshake failed");
              }
            });
    return handler;
  }

  /** Returns the role of {@link #findGrant}, or null. */
  public @Nullable Role findRole(Channel channel) {
    Grant grant = findGrant(channel);
    return grant == null ? null : grant.role();
  }

  /**
   * Returns what the connection's certificate grants, or null. A certificate with {@code OU=server}
   * is a server's. Any other has the role of the user named by its CN, so removing the user revokes
   * the certificate. Without TLS the user is {@code default}.
   */
  public @Nullable Grant findGrant(Channel channel) {
    if (watcher == null) {
      return new Grant("default", Role.SERVER, "");
    }
    String user = getSubjectAttribute(channel, "CN");
    if (getSubjectAttribute(channel, "OU").equals(Role.SERVER.getLabel())) {
      return new Grant(user, Role.SERVER, "");
    }
    return user.isEmpty() ? null : getUsers().findGrant(user);
  }

  @Override
  public @Nullable Grant authenticate(String user, byte[] password) {
    if (watcher == null) {
      return ACCEPT_ALL.authenticate(user, password);
    }
    UserFile users = getUsers();
    if (users.authenticate(user, password) == null) {
      return null;
    }
    return users.findGrant(user);
  }

  /** Returns whether {@code channel} has presented a certificate that names a user. */
  public boolean hasUserCertificate(Channel channel) {
    return watcher != null && !getSubjectAttribute(channel, "CN").isEmpty();
  }

  /** Logs that the certificate of {@code channel} grants no role. */
  public void logRefusedCertificate(Channel channel) {
    logFailure(
        getSubjectAttribute(channel, "CN"), formatAddress(channel), "the certificate was refused");
  }

  @Override
  public void recordFailure(String user, String address) {
    logFailure(user, address, "wrong user or password");
  }

  private static String formatAddress(Channel channel) {
    return channel.remoteAddress() == null ? "" : Addresses.formatAddress(channel.remoteAddress());
  }

  private void recordFailedLogin(String user, String address, String reason) {
    auditLog.recordEvent(
        new AuditLog.Event(user, address, AuditEvents.LOGIN, AuditLog.Result.FAILURE, reason));
  }

  /** Audits each failure, but logs at most one a second, because anyone can cause them. */
  private void logFailure(String user, String address, String reason) {
    // A client may have swapped the arguments of AUTH, also with a mistyped password.
    boolean mayBePassword =
        getUsers().findGrant(user) == null
            && (PASSWORD_PART.matcher(user).find() || getUsers().isPassword(user.strip()));
    String name =
        mayBePassword ? "(a password)" : Printable.truncateText(user, MAX_LOGGED_NAME_LENGTH);
    recordFailedLogin(name, address, reason);
    long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    if (lastFailureSecond.getAndSet(second) != second) {
      LOG.warn("Authentication failed for user '{}' at {}", Printable.escapeText(name), address);
    }
  }

  private UserFile getUsers() {
    return Objects.requireNonNull(watcher).getUsers();
  }

  private ServerCredentials getCredentials() {
    return Objects.requireNonNull(watcher).getCredentials();
  }

  /** Returns an attribute of the peer certificate's subject, or the empty string. */
  private static String getSubjectAttribute(Channel channel, String type) {
    try {
      SSLSession session = channel.pipeline().get(SslHandler.class).engine().getSession();
      return ServerCredentials.getAttribute(session.getPeerPrincipal(), type);
    } catch (SSLPeerUnverifiedException e) {
      return "";
    }
  }
}
