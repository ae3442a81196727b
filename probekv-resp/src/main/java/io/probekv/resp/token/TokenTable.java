package io.probekv.resp.token;

import io.probekv.core.auth.AccessGuard;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.attempt.CoordinatorAccess;
import io.probekv.resp.command.BeginOptions;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The tokens that one loop owns: its open transactions, which the coordinator's admission bounds,
 * and the most recent outcomes.
 */
public final class TokenTable {
  private static final TokenMessage.Step CLOSE_ROLLBACK =
      new TokenMessage.Rollback(
          Reply.Failure.of(
              ErrorCode.UNAVAILABLE,
              "the transaction was rolled back, because the connection of its latest command"
                  + " was lost"));

  private static final TokenMessage.Step PATTERNS_ROLLBACK =
      new TokenMessage.Rollback(
          Reply.Failure.of(ErrorCode.ABORTED, "the user's key patterns have changed"));

  private final CoordinatorAccess.Factory attempts;
  private final Loop loop;
  private final Map<TxnToken, TokenTransaction> transactions = new LinkedHashMap<>();

  /** The head of each connection's list; see {@link TokenTransaction#earlier}. */
  private final Long2ObjectOpenHashMap<TokenTransaction> latestByConnectionId =
      new Long2ObjectOpenHashMap<>();

  private final TokenOutcomes outcomes = new TokenOutcomes();

  public TokenTable(CoordinatorAccess.Factory attempts, Loop loop) {
    this.loop = loop;
    this.attempts = attempts;
  }

  void beginTransaction(
      long connectionId,
      ClientIdentity client,
      TxnToken token,
      BeginOptions options,
      long windowMs,
      Consumer<Reply> callback) {
    TokenTransaction transaction =
        new TokenTransaction(
            () -> attempts.createAttempt(client),
            loop,
            client.principal(),
            options,
            windowMs,
            outcome -> recordOutcome(token, outcome));
    transactions.put(token, transaction);
    attachTransaction(transaction, connectionId);
    transaction.begin(options.firstRead(), callback);
  }

  /** Runs {@code step}. {@code callback} runs once, possibly inside this call. */
  void executeStep(
      long connectionId,
      String user,
      TxnToken token,
      TokenMessage.Step step,
      Consumer<Reply> callback) {
    TokenTransaction transaction = transactions.get(token);
    if (transaction != null && transaction.user.equals(user)) {
      if (transaction.connectionId != connectionId) {
        if (step instanceof TokenMessage.Rollback rollback && rollback.isOnlyForBlocker()) {
          callback.accept(
              Reply.Failure.of(ErrorCode.ERR, "the token has moved to another connection"));
          return;
        }
        detachTransaction(transaction);
        attachTransaction(transaction, connectionId);
      }
      transaction.submitStep(step, callback);
      return;
    }
    if (transaction != null && AccessGuard.isSameUser(transaction.user, user)) {
      // The transaction has the earlier key patterns. If it is committing, its outcome is the
      // reply.
      transaction.submitStep(
          PATTERNS_ROLLBACK, ended -> executeStep(connectionId, user, token, step, callback));
      return;
    }
    TokenOutcome outcome = outcomes.findOutcome(token);
    if (outcome != null && AccessGuard.isSameUser(outcome.user(), user)) {
      callback.accept(outcome.answerStep(step));
    } else if (transaction != null || outcome != null) {
      callback.accept(
          Reply.Failure.of(
              ErrorCode.ERR,
              FailureReason.FOREIGN_TOKEN,
              "permission denied: the token belongs to another user"));
    } else {
      callback.accept(
          TokenOutcome.answerUnknown(
              token,
              step,
              "the token is not known: its server has restarted, or it ended long ago"));
    }
  }

  /** Returns whether {@code connectionId} carried the latest command of an open transaction. */
  boolean hasTransactions(long connectionId) {
    return latestByConnectionId.containsKey(connectionId);
  }

  /** Rolls back the transactions whose latest command came from {@code connectionId}. */
  void rollBackTransactions(long connectionId) {
    listTransactions(connectionId)
        .forEach(transaction -> transaction.submitStep(CLOSE_ROLLBACK, reply -> {}));
  }

  /**
   * Likewise with {@code rollback}, for the idle transactions that are not read-only. Returns
   * whether there was one.
   */
  public boolean tryAbortLockHolders(long connectionId, TokenMessage.Rollback rollback) {
    boolean hasAborted = false;
    for (TokenTransaction transaction : listTransactions(connectionId)) {
      if (transaction.isIdleLockHolder()) {
        transaction.submitStep(rollback, reply -> {});
        hasAborted = true;
      }
    }
    return hasAborted;
  }

  /** Ends the transactions that the coordinator has aborted while they were idle. */
  void checkTransactions() {
    transactions.values().forEach(TokenTransaction::checkOpen);
  }

  /** Returns whether this loop owns {@code token}, and its transaction is in a lock queue. */
  boolean isQueuedForLock(TxnToken token) {
    TokenTransaction transaction = transactions.get(token);
    return transaction != null && transaction.isQueuedForLock();
  }

  /** Returns null unless {@code token} is open on this loop, and has an idempotency key. */
  public @Nullable Key findIdempotencyKey(TxnToken token) {
    TokenTransaction transaction = transactions.get(token);
    return transaction == null ? null : transaction.getIdempotencyKey();
  }

  public boolean hasTransaction(TxnToken token) {
    return transactions.containsKey(token);
  }

  public int getOpenCount() {
    return transactions.size();
  }

  private List<TokenTransaction> listTransactions(long connectionId) {
    List<TokenTransaction> attached = new ArrayList<>();
    for (var next = latestByConnectionId.get(connectionId); next != null; next = next.earlier) {
      attached.add(next);
    }
    Collections.reverse(attached);
    return attached;
  }

  private void attachTransaction(TokenTransaction transaction, long connectionId) {
    transaction.connectionId = connectionId;
    transaction.earlier = latestByConnectionId.put(connectionId, transaction);
    if (transaction.earlier != null) {
      transaction.earlier.later = transaction;
    }
  }

  private void detachTransaction(TokenTransaction transaction) {
    if (transaction.earlier != null) {
      transaction.earlier.later = transaction.later;
    }
    if (transaction.later != null) {
      transaction.later.earlier = transaction.earlier;
    } else if (transaction.earlier != null) {
      latestByConnectionId.put(transaction.connectionId, transaction.earlier);
    } else {
      latestByConnectionId.remove(transaction.connectionId);
    }
    transaction.earlier = null;
    transaction.later = null;
  }

  private void recordOutcome(TxnToken token, TokenOutcome outcome) {
    detachTransaction(Objects.requireNonNull(transactions.remove(token)));
    outcomes.addOutcome(token, outcome);
  }
}
