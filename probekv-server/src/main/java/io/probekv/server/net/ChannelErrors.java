package io.probekv.server.net;

import io.netty.channel.Channel;
import io.netty.handler.ssl.NotSslRecordException;
import io.probekv.protocol.Printable;
import java.io.IOException;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Closes connections after errors, with at most one warning a second. */
public final class ChannelErrors {
  private static final Logger LOG = LoggerFactory.getLogger(ChannelErrors.class);
  private static final AtomicLong LAST_WARNING_SECOND = new AtomicLong(Long.MIN_VALUE);

  private ChannelErrors() {}

  public static void closeChannel(Channel channel) {
    var unused = channel.close();
  }

  /** Closes the channel. A reset or a timeout is routine and is not logged. */
  public static void closeAfterError(Channel channel, Throwable cause) {
    if (cause instanceof IOException) {
      closeChannel(channel);
    } else {
      closeWithWarning(channel, describeError(cause));
    }
  }

  static String describeError(Throwable cause) {
    Throwable error = Objects.requireNonNullElse(cause.getCause(), cause);
    // That exception's message has a hex dump of the input, which may contain a password.
    return error instanceof NotSslRecordException
        ? "its input is not TLS, which this port requires"
        : error.toString();
  }

  static void closeWithWarning(Channel channel, String reason) {
    logWarning(channel, reason);
    closeChannel(channel);
  }

  static void logWarning(Channel channel, String reason) {
    long second = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime());
    if (LAST_WARNING_SECOND.getAndSet(second) != second) {
      LOG.warn(
          "Closing the connection with {}: {}",
          channel.remoteAddress(),
          Printable.escapeText(reason));
    }
  }
}
