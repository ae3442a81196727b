package io.probekv.resp.attempt;

import io.probekv.core.auth.ReplyFilter;
import io.probekv.core.runtime.Loop;
import io.probekv.core.txn.ClientSession;
import io.probekv.core.txn.Coordinator;
import io.probekv.core.txn.lifecycle.ClientOrigin;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs one attempt in a {@link ClientSession} of its own, subject to its client's permissions. */
public final class SessionAccess implements CoordinatorAccess {
  /** {@code coordinatorSupplier} returns null until the server is a member of a cluster. */
  public record SessionFactory(Loop loop, Supplier<@Nullable Coordinator> coordinatorSupplier)
      implements Factory {
    @Override
    public CoordinatorAccess createAttempt(ClientIdentity client) {
      return new SessionAccess(loop, coordinatorSupplier.get(), client);
    }

    @Override
    public Reply.@Nullable Failure tryRefuseStart(int timeoutMs) {
      Coordinator coordinator = coordinatorSupplier.get();
      return coordinator == null ? Coordinator.NOT_STARTED : coordinator.tryRefuseStart(timeoutMs);
    }

    @Override
    public long allocateAge() {
      Coordinator coordinator = coordinatorSupplier.get();
      return coordinator == null ? 0 : coordinator.allocateAge();
    }

    @Override
    public boolean mayHaveVersion2Servers() {
      Coordinator coordinator = coordinatorSupplier.get();
      return coordinator == null || coordinator.getClusterVersion() < ClusterVersions.THIRD;
    }

    @Override
    public boolean isStarted() {
      return coordinatorSupplier.get() != null;
    }
  }

  private static final long ROLLBACK_REQUEST_ID = 0;
  private static final long AWAITED_REQUEST_ID = 1;

  private final Loop loop;
  private final ClientIdentity client;
  private final @Nullable ClientSession session;
  private final @Nullable ReplyFilter replyFilter;
  private @Nullable Consumer<Reply> pendingCallback;
  private boolean omitsDenialEvent;
  private long pageDeadlineMs = Long.MAX_VALUE;

  private SessionAccess(Loop loop, @Nullable Coordinator coordinator, ClientIdentity client) {
    this.loop = loop;
    this.client = client;
    replyFilter =
        client.keys().isLimited()
            ? client.guard().createReplyFilter(loop.getRandom(), this::continueScan)
            : null;
    this.session =
        coordinator == null
            ? null
            : coordinator.openSession(
                this::handleReply,
                new ClientOrigin(
                    client.guard().getGrant().user(),
                    client.address(),
                    client.guard().getGrant().isBatch()));
    if (session != null) {
      session.setQuota(client.quota());
    }
  }

  @Override
  public void sendRequest(TxnRequest request, Consumer<Reply> callback) {
    pendingCallback = callback;
    String denial =
        omitsDenialEvent
            ? client.guard().findDenial(request)
            : client.guard().checkRequest(request);
    if (replyFilter != null) {
      replyFilter.recordRequest(
          AWAITED_REQUEST_ID, request, () -> loop.getMonotonicMs() >= pageDeadlineMs);
    }
    if (denial != null) {
      // Any other failure has ended the attempt too.
      sendRollback();
      handleReply(AWAITED_REQUEST_ID, Reply.Failure.of(ErrorCode.ERR, denial));
    } else if (session == null) {
      handleReply(AWAITED_REQUEST_ID, Coordinator.NOT_STARTED);
    } else {
      session.handleRequest(AWAITED_REQUEST_ID, request);
    }
  }

  @Override
  public void omitDenialEvent() {
    omitsDenialEvent = true;
  }

  @Override
  public void setPageDeadline(long deadlineMs) {
    pageDeadlineMs = deadlineMs;
  }

  @Override
  public void omitDuration() {
    if (session != null) {
      session.omitDuration();
    }
  }

  @Override
  public void truncateValues() {
    if (session != null) {
      session.truncateValues();
    }
  }

  @Override
  public void requireCurrentValue(Key key) {
    if (session != null) {
      session.requireCurrentValue(key);
    }
  }

  @Override
  public void readWholeValues() {
    if (session != null) {
      session.readWholeValues();
    }
  }

  @Override
  public long getLockWaitSpanMs() {
    return session == null ? 0 : session.getLockWaitSpanMs();
  }

  @Override
  public void sendRollback() {
    if (session != null) {
      session.handleRequest(ROLLBACK_REQUEST_ID, new TxnRequest.Rollback(HANDLE));
    }
  }

  @Override
  public boolean isOpen() {
    return session != null && session.isOpen(HANDLE);
  }

  @Override
  public boolean isQueuedForLock() {
    return session != null && session.isQueuedForLock(HANDLE);
  }

  @Override
  public boolean hasBlockedOthers() {
    return session != null && session.hasBlockedOthers(HANDLE);
  }

  private void continueScan(long requestId, TxnRequest request) {
    loop.runAtTurnEnd(() -> Objects.requireNonNull(session).handleRequest(requestId, request));
  }

  private void handleReply(long requestId, Reply unfiltered) {
    Reply reply = replyFilter == null ? unfiltered : replyFilter.filterReply(requestId, unfiltered);
    if (requestId == AWAITED_REQUEST_ID && reply != null) {
      Consumer<Reply> callback = Objects.requireNonNull(pendingCallback);
      pendingCallback = null;
      // Deferred, because the callback sends the next request and the coordinator is not reentrant.
      loop.runAtTurnEnd(() -> callback.accept(reply));
    }
  }
}
