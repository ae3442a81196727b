package io.probekv.server.resp;

import io.netty.channel.Channel;
import io.probekv.core.auth.Grant;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.resp.command.ConnectionCommands;
import io.probekv.server.net.ChannelErrors;
import io.probekv.server.security.Authenticator;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Limits a RESP connection until it authenticates. From then on it has the connection closed when
 * its user is revoked, or an earlier user whose commands are unanswered.
 */
final class ConnectionAuthentication {
  private static final long TIMEOUT_SECONDS = 10;

  /** Bounds the replies that a client without credentials can leave unread. */
  private static final int MAX_UNAUTHENTICATED_COMMANDS = 64;

  private final Authenticator authenticator;
  private final Channel channel;
  private final ConnectionCommands commands;
  private final Future<?> timeout;
  private final Set<Grant> trackedGrants = new HashSet<>(2);
  private @Nullable Grant latestGrant;
  private boolean isCertificateChecked;
  private long commandCount;
  private long replyCount;

  /** The number of commands that may belong to an earlier grant than {@link #latestGrant}. */
  private long earlierCommandCount;

  ConnectionAuthentication(
      Authenticator authenticator, Channel channel, ConnectionCommands commands) {
    this.authenticator = authenticator;
    this.channel = channel;
    this.commands = commands;
    timeout =
        channel
            .eventLoop()
            .schedule(this::closeUnlessAuthenticated, TIMEOUT_SECONDS, TimeUnit.SECONDS);
    channel.closeFuture().addListener(closed -> timeout.cancel(false));
  }

  boolean isAuthenticated() {
    return latestGrant != null;
  }

  /** Authenticates by the client's certificate, at the first call. */
  void checkCertificate() {
    if (isCertificateChecked) {
      return;
    }
    isCertificateChecked = true;
    Grant grant = authenticator.findGrant(channel);
    if (grant != null) {
      commands.setGrant(grant);
      trackGrant(grant);
    } else if (authenticator.hasUserCertificate(channel)) {
      authenticator.logRefusedCertificate(channel);
    }
  }

  /**
   * Records an interpreted command. Throws {@link MalformedMessageException} if too many precede
   * authentication.
   */
  void recordCommand() {
    commandCount++;
    Grant grant = commands.getGrant();
    if (grant != null && !grant.equals(latestGrant)) {
      trackGrant(grant);
    } else if (grant == null && commandCount >= MAX_UNAUTHENTICATED_COMMANDS) {
      throw new MalformedMessageException(
          "no authentication within " + MAX_UNAUTHENTICATED_COMMANDS + " commands");
    }
  }

  void recordReply() {
    if (++replyCount == earlierCommandCount
        && trackedGrants.removeIf(grant -> !grant.equals(latestGrant))) {
      authenticator.trackGrants(channel, trackedGrants);
    }
  }

  private void trackGrant(Grant grant) {
    timeout.cancel(false);
    latestGrant = grant;
    earlierCommandCount = commandCount;
    trackedGrants.add(grant);
    authenticator.trackGrants(channel, trackedGrants);
  }

  private void closeUnlessAuthenticated() {
    checkCertificate();
    if (!isAuthenticated()) {
      ChannelErrors.closeChannel(channel);
    }
  }
}
