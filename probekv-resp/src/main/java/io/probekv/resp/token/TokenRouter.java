package io.probekv.resp.token;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.command.BeginOptions;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Issues one loop's tokens, and carries each command to the loop that owns its token.
 *
 * <p>Any message may be lost. So the origin repeats a request until it is answered, and the owner
 * polls the connections of its open transactions. Both count ticks instead of reading the clock, so
 * that their own pause is not taken for the other's failure.
 *
 * <p>Only the owner can end a transaction. An origin that gets no answer reports no end, and
 * repeats a rollback ahead of the token's later commands.
 */
public final class TokenRouter {
  private static final long TICK_MS = 250;
  private static final int RESEND_TICKS = 2;

  /** How often an owner checks whether a forwarded request has entered or left a lock queue. */
  private static final long LOCK_WAIT_CHECK_MS = 25;

  /** Under 2 s, the shortest default timeout of stock clients. */
  private static final int TIMEOUT_TICKS = 7;

  /** A token can end on another connection unnoticed, so only the latest ones are kept. */
  private static final int MAX_HOLDERS_PER_CONNECTION = 32;

  /** A command waits for up to 10 s for this server's start. */
  private static final int START_TIMEOUT_TICKS = 40;

  /** One minute, twice the default idle timeout of a transaction. */
  private static final int ROLLBACK_LIFETIME_TICKS = 240;

  private static final TokenOutcome REFUSED =
      new TokenOutcome("", Reply.Failure.ofStartRefusal("", 0, 0), TokenOutcome.NOT_COMMITTED);

  private record LoopAddress(int serverId, int loopIndex) {}

  /** A request that this loop has forwarded. */
  private static final class Call {
    final TokenMessage.Request request;
    final Consumer<Reply> callback;
    int ticksSinceMessage;
    int ticksBeforeStart;

    Call(TokenMessage.Request request, Consumer<Reply> callback) {
      this.request = request;
      this.callback = callback;
    }
  }

  /** Another loop's request that runs here. */
  private static final class RunningRequest {
    final LoopAddress origin;
    final TxnToken token;
    boolean isReportedQueued;

    RunningRequest(LoopAddress origin, TxnToken token) {
      this.origin = origin;
      this.token = token;
    }
  }

  /** Another loop's connection that has sent commands here. */
  private static final class RemoteConnection {
    final LoopAddress origin;
    int ticksSinceMessage;

    RemoteConnection(LoopAddress origin) {
      this.origin = origin;
    }
  }

  private final Loop loop;
  private final TokenTable table;
  private final IntPredicate isMember;
  private final BooleanSupplier isStarted;
  private final RandomGenerator secureRandom;
  private final ByteBuffer secrets = ByteBuffer.allocate(4096).limit(0);
  private final Map<Long, Call> callsById = new LinkedHashMap<>();

  /** The calls that started behind an unconfirmed rollback, and have not been sent. */
  private final Set<Call> deferredCalls = new LinkedHashSet<>();

  /** The open connections of this loop that have forwarded a command, and where to. */
  private final Map<Long, Set<LoopAddress>> ownersByConnectionId = new HashMap<>();

  private final Map<Long, RemoteConnection> remoteConnectionsById = new LinkedHashMap<>();
  private final Map<Long, RunningRequest> runningRequestsByCallId = new LinkedHashMap<>();

  /** The forwarded calls that their owners have reported in a lock queue. */
  private final Map<TxnToken, Call> lockWaitersByToken = new HashMap<>();

  private boolean isLockWaitCheckScheduled;
  private final UnconfirmedRollbacks rollbacks = new UnconfirmedRollbacks();

  /**
   * Each connection's tokens, with their users, whose latest forwarded command was a successful
   * locking read.
   */
  private final Map<Long, Map<TxnToken, String>> holdersByConnectionId = new HashMap<>();

  private long nextCallId;
  private long tickCount;

  /**
   * {@code isMember} tells whether a server id is in the cluster map, and {@code isStarted} whether
   * this server has a map and can send messages.
   */
  public TokenRouter(
      Loop loop,
      TokenTable table,
      IntPredicate isMember,
      BooleanSupplier isStarted,
      RandomGenerator secureRandom) {
    this.loop = loop;
    this.table = table;
    this.isMember = isMember;
    this.isStarted = isStarted;
    this.secureRandom = secureRandom;
    nextCallId = secureRandom.nextLong();
    loop.schedule(TICK_MS, this::tick);
  }

  /** Begins a transaction that this loop owns. {@code callback} runs after this call. */
  public TxnToken beginTransaction(
      long connectionId,
      ClientIdentity client,
      BeginOptions options,
      long windowMs,
      Consumer<Reply> callback) {
    if (!secrets.hasRemaining()) {
      secureRandom.nextBytes(secrets.clear().array());
    }
    TxnToken token =
        new TxnToken(
            loop.getServerId(),
            loop.getLoopIndex(),
            options.attemptOptions().age(),
            secrets.getLong(),
            secrets.getLong());
    table.beginTransaction(connectionId, client, token, options, windowMs, callback);
    return token;
  }

  /**
   * Runs {@code step} at the owner of {@code token}. {@code callback} runs once, possibly inside
   * this call, unless the connection closes.
   */
  public void executeStep(
      long connectionId,
      String user,
      TxnToken token,
      TokenMessage.Step step,
      Consumer<Reply> callback) {
    int loopIndex = token.loopIndex();
    if (token.isRefusal()) {
      callback.accept(REFUSED.answerStep(step));
    } else if (token.serverId() == loop.getServerId() && loopIndex == loop.getLoopIndex()) {
      table.executeStep(connectionId, user, token, step, callback);
    } else if (token.serverId() <= 0) {
      callback.accept(
          TokenOutcome.answerUnknown(token, step, describeOwner(token, "is not a member")));
    } else {
      startCall(new Call(createRequest(connectionId, user, token, step), callback));
    }
  }

  /** Returns whether the transaction of {@code token} is known to be in a lock queue. */
  public boolean isQueuedForLock(TxnToken token) {
    return table.isQueuedForLock(token) || lockWaitersByToken.containsKey(token);
  }

  /** Returns whether the connection has an open transaction here, or has forwarded a command. */
  public boolean mayHaveTransactions(long connectionId) {
    return table.hasTransactions(connectionId) || ownersByConnectionId.containsKey(connectionId);
  }

  /** Rolls back the transactions whose latest command came from the closed connection. */
  public void closeConnection(long connectionId) {
    table.rollBackTransactions(connectionId);
    for (LoopAddress owner : ownersByConnectionId.getOrDefault(connectionId, Set.of())) {
      loop.send(
          owner.serverId(),
          new TokenMessage.ConnectionState(owner.loopIndex(), connectionId, false));
    }
    ownersByConnectionId.remove(connectionId);
    holdersByConnectionId.remove(connectionId);
  }

  /**
   * Asks the owners of the connection's forwarded lock holders to roll back those that block
   * others.
   */
  public void abortForwardedBlockers(long connectionId, Reply.Failure cause) {
    TokenMessage.Step rollback = new TokenMessage.Rollback(cause, true);
    holdersByConnectionId
        .getOrDefault(connectionId, Map.of())
        .forEach((token, user) -> executeStep(connectionId, user, token, rollback, reply -> {}));
  }

  public void handleMessage(int senderId, TokenMessage message) {
    if (message instanceof TokenMessage.Request request) {
      handleRequest(senderId, request);
    } else if (message instanceof TokenMessage.Response response) {
      handleResponse(senderId, response);
    } else if (message instanceof TokenMessage.CheckConnection check) {
      long connectionId = check.connectionId();
      loop.send(
          senderId,
          new TokenMessage.ConnectionState(
              check.ownerLoopIndex(),
              connectionId,
              ownersByConnectionId.containsKey(connectionId)));
    } else {
      TokenMessage.ConnectionState state = (TokenMessage.ConnectionState) message;
      RemoteConnection connection = remoteConnectionsById.get(state.connectionId());
      if (!state.isOpen()) {
        table.rollBackTransactions(state.connectionId());
      } else if (connection != null) {
        connection.ticksSinceMessage = 0;
      }
    }
  }

  private TokenMessage.Request createRequest(
      long connectionId, String user, TxnToken token, TokenMessage.Step step) {
    return new TokenMessage.Request(
        loop.getLoopIndex(), connectionId, nextCallId++, user, token, step);
  }

  private void startCall(Call call) {
    TokenMessage.Request request = call.request;
    TxnToken token = request.token();
    if (request.step() instanceof TokenMessage.Rollback step && !step.isOnlyForBlocker()) {
      rollbacks.addRollback(request, tickCount);
    }
    if (isStarted.getAsBoolean() && !isMember.test(token.serverId())) {
      failCall(call, describeOwner(token, "is not in this server's cluster map"));
      return;
    }
    ownersByConnectionId
        .computeIfAbsent(request.connectionId(), unused -> new LinkedHashSet<>())
        .add(new LoopAddress(token.serverId(), token.loopIndex()));
    callsById.put(request.callId(), call);
    TokenMessage.Request rollback = rollbacks.findRollback(request);
    if (rollback != null && rollback.callId() != request.callId()) {
      deferredCalls.add(call);
    }
    sendRequest(request);
  }

  /** Sends {@code request}, or instead the unconfirmed rollback that it must not overtake. */
  private void sendRequest(TokenMessage.Request request) {
    int ownerId = request.token().serverId();
    if (isMember.test(ownerId)) {
      loop.send(ownerId, Objects.requireNonNullElse(rollbacks.findRollback(request), request));
    }
  }

  private void handleRequest(int senderId, TokenMessage.Request request) {
    int originLoopIndex = request.originLoopIndex();
    long callId = request.callId();
    LoopAddress origin = new LoopAddress(senderId, originLoopIndex);
    RunningRequest earlier =
        runningRequestsByCallId.putIfAbsent(callId, new RunningRequest(origin, request.token()));
    if (earlier != null) {
      reportProgress(callId, earlier);
      return;
    }
    scheduleLockWaitCheck();
    remoteConnectionsById.put(request.connectionId(), new RemoteConnection(origin));
    table.executeStep(
        request.connectionId(),
        request.user(),
        request.token(),
        request.step(),
        reply -> {
          runningRequestsByCallId.remove(callId);
          loop.send(senderId, new TokenMessage.Response(originLoopIndex, callId, reply));
        });
  }

  private void reportProgress(long callId, RunningRequest request) {
    request.isReportedQueued = table.isQueuedForLock(request.token);
    loop.send(
        request.origin.serverId(),
        new TokenMessage.Response(
            request.origin.loopIndex(), callId, null, !request.isReportedQueued));
  }

  private void scheduleLockWaitCheck() {
    if (!isLockWaitCheckScheduled && !runningRequestsByCallId.isEmpty()) {
      isLockWaitCheckScheduled = true;
      loop.schedule(LOCK_WAIT_CHECK_MS, this::reportLockWaits);
    }
  }

  private void reportLockWaits() {
    isLockWaitCheckScheduled = false;
    runningRequestsByCallId.forEach(
        (callId, request) -> {
          if (request.isReportedQueued != table.isQueuedForLock(request.token)) {
            reportProgress(callId, request);
          }
        });
    scheduleLockWaitCheck();
  }

  private void handleResponse(int senderId, TokenMessage.Response response) {
    TokenMessage.Request rollback = rollbacks.removeRollback(response.callId());
    if (rollback != null) {
      sendDeferredCalls(rollback.token());
    }
    Call call = callsById.get(response.callId());
    if (call == null || call.request.token().serverId() != senderId) {
      return;
    }
    call.ticksSinceMessage = 0;
    if (response.reply() == null && !response.isOutsideLockQueue()) {
      lockWaitersByToken.put(call.request.token(), call);
    } else {
      lockWaitersByToken.remove(call.request.token(), call);
    }
    if (response.reply() != null) {
      callsById.remove(response.callId());
      recordHolder(call.request, response.reply());
      call.callback.accept(response.reply());
    }
  }

  private void recordHolder(TokenMessage.Request request, Reply reply) {
    if (request.token().isReadOnly() || !ownersByConnectionId.containsKey(request.connectionId())) {
      return;
    }
    Map<TxnToken, String> holders =
        holdersByConnectionId.computeIfAbsent(
            request.connectionId(), unused -> new LinkedHashMap<>());
    if (reply instanceof TxnReply.Values) {
      holders.put(request.token(), request.user());
      if (holders.size() > MAX_HOLDERS_PER_CONNECTION) {
        holders.remove(holders.keySet().iterator().next());
      }
    } else if (reply instanceof Reply.Ok || !(request.step() instanceof TokenMessage.Rollback)) {
      holders.remove(request.token());
    }
  }

  private void sendDeferredCalls(TxnToken token) {
    for (Call call : List.copyOf(deferredCalls)) {
      if (call.request.token().equals(token)) {
        deferredCalls.remove(call);
        call.ticksSinceMessage = 0;
        sendRequest(call.request);
      }
    }
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    table.checkTransactions();
    callsById
        .values()
        .removeIf(call -> !ownersByConnectionId.containsKey(call.request.connectionId()));
    List.copyOf(callsById.values()).forEach(this::checkCall);
    deferredCalls.removeIf(call -> !callsById.containsKey(call.request.callId()));
    lockWaitersByToken.values().removeIf(call -> !callsById.containsKey(call.request.callId()));
    // Each report postpones the resend of a request, which may have 9 MiB.
    runningRequestsByCallId.forEach(this::reportProgress);
    if (++tickCount % RESEND_TICKS == 0) {
      rollbacks.removeAddedBefore(tickCount - ROLLBACK_LIFETIME_TICKS);
      rollbacks.forEach(this::sendRequest);
    }
    remoteConnectionsById.keySet().removeIf(connectionId -> !table.hasTransactions(connectionId));
    remoteConnectionsById.forEach(this::checkRemoteConnection);
  }

  private void checkCall(Call call) {
    if (!isStarted.getAsBoolean()) {
      if (++call.ticksBeforeStart >= START_TIMEOUT_TICKS) {
        failCall(
            call,
            describeOwner(
                call.request.token(), "is unreachable from a server that has not started"));
      }
    } else if (++call.ticksSinceMessage >= TIMEOUT_TICKS) {
      failCall(call, describeOwner(call.request.token(), "does not answer"));
    } else if (call.ticksSinceMessage % RESEND_TICKS == 0) {
      sendRequest(call.request);
    }
  }

  /** Answers {@code call} without its owner, and rolls back once that is reachable. */
  private void failCall(Call call, String reason) {
    TokenMessage.Request request = call.request;
    callsById.remove(request.callId());
    if (request.step() instanceof TokenMessage.Rollback step && step.isOnlyForBlocker()) {
      // No client sees this failure, and only the owner can evaluate the condition.
      call.callback.accept(Reply.Failure.of(ErrorCode.UNAVAILABLE, reason));
      return;
    }
    TokenMessage.Request rollback =
        createRequest(
            request.connectionId(),
            request.user(),
            request.token(),
            new TokenMessage.Rollback(Reply.Failure.of(ErrorCode.UNAVAILABLE, reason)));
    rollbacks.addRollback(rollback, tickCount);
    sendRequest(rollback);
    boolean mayCommit =
        !request.token().isReadOnly() || request.step() instanceof TokenMessage.Commit;
    call.callback.accept(
        Reply.Failure.of(mayCommit ? ErrorCode.OUTCOME_UNKNOWN : ErrorCode.UNAVAILABLE, reason));
  }

  private void checkRemoteConnection(long connectionId, RemoteConnection connection) {
    if (++connection.ticksSinceMessage >= TIMEOUT_TICKS) {
      table.rollBackTransactions(connectionId);
    } else if (connection.ticksSinceMessage >= RESEND_TICKS) {
      LoopAddress origin = connection.origin;
      loop.send(
          origin.serverId(),
          new TokenMessage.CheckConnection(origin.loopIndex(), loop.getLoopIndex(), connectionId));
    }
  }

  private static String describeOwner(TxnToken token, String state) {
    return "server " + token.serverId() + ", which owns the token, " + state;
  }
}
