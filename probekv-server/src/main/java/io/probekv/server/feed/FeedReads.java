package io.probekv.server.feed;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.feed.FeedRead;
import io.probekv.server.client.LocalClient;
import io.probekv.transport.ClientThreads;
import java.util.Objects;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Executes a server's {@code FEED.READ} commands. They subscribe as any Java client does, and their
 * JSON is encoded on a thread of its own, which starts with the first. Thread-safe.
 */
public final class FeedReads {
  /** A command without {@code BLOCK} waits at most this long for the feed to reach its arrival. */
  private static final long CATCH_UP_TIMEOUT_MS = 1000;

  private final LocalClient localClient;

  private final ScheduledThreadPoolExecutor executor =
      new ScheduledThreadPoolExecutor(1, new DefaultThreadFactory("feed-read", true));
  private final FeedSessions sessions =
      new FeedSessions(executor, Runtime.getRuntime().maxMemory() / 4);

  public FeedReads(LocalClient localClient) {
    this.localClient = localClient;
    executor.setRemoveOnCancelPolicy(true);
  }

  /**
   * Starts {@code read}, which arrived at the cluster's time {@code timestamp}, and returns what
   * cancels it. {@code onReply} runs on another thread.
   */
  public Runnable startRead(
      ClientIdentity client, FeedRead read, long timestamp, Consumer<RespValue> onReply) {
    Call call = new Call(client, read, timestamp, onReply);
    call.acquireSession(/* mayReuse= */ true);
    return () -> executor.execute(call::cancel);
  }

  private static RespValue encodeError(Throwable error) {
    Throwable cause = ClientThreads.unwrapFailure(error);
    if (cause instanceof ProbeKvException failure) {
      return RespValue.encodeReply(Reply.Failure.of(failure.getCode(), failure.getDetail()));
    }
    return RespValue.encodeReply(
        Reply.Failure.of(ErrorCode.ERR, String.valueOf(cause.getMessage())));
  }

  /** One command. Its methods run on the executor. */
  private final class Call {
    private final ClientIdentity client;
    private final FeedRead read;
    private final long arrivalTimestamp;
    private final Consumer<RespValue> onReply;
    private @Nullable FeedSession session;
    private @Nullable Future<?> timer;
    private boolean isCancelled;

    Call(ClientIdentity client, FeedRead read, long arrivalTimestamp, Consumer<RespValue> onReply) {
      this.client = client;
      this.read = read;
      this.arrivalTimestamp = arrivalTimestamp;
      this.onReply = onReply;
    }

    /** Any thread may call it. */
    void acquireSession(boolean mayReuse) {
      var unused =
          localClient
              .getClientAsync()
              .thenComposeAsync(
                  local -> sessions.acquireSession(local, client, read, mayReuse), executor)
              .whenCompleteAsync(this::start, executor);
    }

    private void start(FeedSession acquired, @Nullable Throwable error) {
      if (error != null) {
        onReply.accept(encodeError(error));
      } else if (isCancelled) {
        sessions.closeSession(acquired);
      } else {
        session = acquired;
        long timeoutMs = read.blockMs() == FeedRead.NO_BLOCK ? CATCH_UP_TIMEOUT_MS : read.blockMs();
        timer = executor.schedule(this::sendReply, timeoutMs, TimeUnit.MILLISECONDS);
        awaitCommits(null);
      }
    }

    void cancel() {
      isCancelled = true;
      if (session != null) {
        sessions.closeSession(detachSession());
      }
    }

    private void awaitCommits(@Nullable Throwable error) {
      if (session == null) {
        return;
      }
      boolean isCurrent =
          read.cursor() == null || session.getResolvedTimestamp() >= arrivalTimestamp;
      if (error != null) {
        FeedSession failed = detachSession();
        sessions.closeSession(failed);
        if (ClientThreads.unwrapFailure(error) instanceof ProbeKvException failure
            && failure.getCode() == ErrorCode.OVERLOADED) {
          sessions.closeIdleSessionsWithLargePages();
        }
        if (failed.hasReplied()) {
          // The error may precede this command.
          acquireSession(/* mayReuse= */ false);
        } else {
          onReply.accept(encodeError(error));
        }
      } else if (session.hasCommits()
          || session.hasLastBatch()
          || (read.blockMs() == FeedRead.NO_BLOCK && isCurrent)) {
        sendReply();
      } else {
        var unused =
            session
                .pollBatch(executor)
                .whenCompleteAsync((batch, failure) -> awaitCommits(failure), executor);
      }
    }

    private void sendReply() {
      FeedSession used = detachSession();
      onReply.accept(used.takeReply(read.maxCount()));
      sessions.releaseSession(used);
    }

    private FeedSession detachSession() {
      FeedSession used = Objects.requireNonNull(session);
      session = null;
      Objects.requireNonNull(timer).cancel(false);
      return used;
    }
  }
}
