package io.probekv.server.resp.token;

import io.probekv.core.runtime.Loop;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.peer.TxnToken;
import io.probekv.server.resp.attempt.ClientIdentity;
import io.probekv.server.resp.command.BeginOptions;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * Issues one loop's tokens, and carries each command to the loop that owns its token.
 *
 * <p>Any message may be lost. So the origin repeats a request until it is answered, and the owner
 * polls the connections of its open transactions. Both count ticks instead of reading the clock, so
 * that their own pause is not taken for the other's failure.
 */
public final class TokenRouter {
  private static final long TICK_MS = 250;
  private static final int RESEND_TICKS = 2;

  /** Under 2 s, the shortest default timeout of stock clients. */
  private static final int TIMEOUT_TICKS = 7;

  private static final TokenOutcome REFUSED =
      new TokenOutcome(
          "",
          Reply.Failure.of(ErrorCode.OVERLOADED, Reply.Failure.TOO_BUSY),
          TokenOutcome.NOT_COMMITTED);

  private record LoopAddress(int serverId, int loopIndex) {}

  /** A request that this loop has forwarded. */
  private static final class Call {
    final TokenMessage.Request request;
    final Consumer<Reply> callback;
    int ticksSinceMessage;

    Call(TokenMessage.Request request, Consumer<Reply> callback) {
      this.request = request;
      this.callback = callback;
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
  private final RandomGenerator secureRandom;
  private final ByteBuffer secrets = ByteBuffer.allocate(4096).limit(0);
  private final Map<Long, Call> callsById = new LinkedHashMap<>();

  /** The open connections of this loop that have forwarded a command, and where to. */
  private final Map<Long, Set<LoopAddress>> ownersByConnectionId = new HashMap<>();

  private final Map<Long, RemoteConnection> remoteConnectionsById = new LinkedHashMap<>();
  private final LongSet runningCallIds = new LongOpenHashSet();
  private long nextCallId;

  /** {@code isMember} tells whether a server id is in the cluster map. */
  public TokenRouter(
      Loop loop, TokenTable table, IntPredicate isMember, RandomGenerator secureRandom) {
    this.loop = loop;
    this.table = table;
    this.isMember = isMember;
    this.secureRandom = secureRandom;
    nextCallId = secureRandom.nextLong();
    loop.schedule(TICK_MS, this::tick);
  }

  /** Begins a transaction that this loop owns. {@code callback} runs after this call. */
  public TxnToken beginTransaction(
      long connectionId, ClientIdentity client, BeginOptions options, Consumer<Reply> callback) {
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
    table.beginTransaction(connectionId, client, token, options, callback);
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
    } else if (!isMember.test(token.serverId())) {
      callback.accept(TokenOutcome.answerUnknown(step, describeOwner(token, "is not a member")));
    } else {
      TokenMessage.Request request = createRequest(connectionId, user, token, step);
      ownersByConnectionId
          .computeIfAbsent(connectionId, unused -> new LinkedHashSet<>())
          .add(new LoopAddress(token.serverId(), loopIndex));
      callsById.put(request.callId(), new Call(request, callback));
      loop.send(token.serverId(), request);
    }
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

  private void handleRequest(int senderId, TokenMessage.Request request) {
    int originLoopIndex = request.originLoopIndex();
    long callId = request.callId();
    if (!runningCallIds.add(callId)) {
      loop.send(senderId, new TokenMessage.Response(originLoopIndex, callId, null));
      return;
    }
    remoteConnectionsById.put(
        request.connectionId(), new RemoteConnection(new LoopAddress(senderId, originLoopIndex)));
    table.executeStep(
        request.connectionId(),
        request.user(),
        request.token(),
        request.step(),
        reply -> {
          runningCallIds.remove(callId);
          loop.send(senderId, new TokenMessage.Response(originLoopIndex, callId, reply));
        });
  }

  private void handleResponse(int senderId, TokenMessage.Response response) {
    Call call = callsById.get(response.callId());
    if (call == null || call.request.token().serverId() != senderId) {
      return;
    }
    call.ticksSinceMessage = 0;
    if (response.reply() != null) {
      callsById.remove(response.callId());
      call.callback.accept(response.reply());
    }
  }

  private void tick() {
    loop.schedule(TICK_MS, this::tick);
    table.checkTransactions();
    callsById
        .values()
        .removeIf(call -> !ownersByConnectionId.containsKey(call.request.connectionId()));
    List.copyOf(callsById.values()).forEach(this::checkCall);
    remoteConnectionsById.keySet().removeIf(connectionId -> !table.hasTransactions(connectionId));
    remoteConnectionsById.forEach(this::checkRemoteConnection);
  }

  private void checkCall(Call call) {
    TokenMessage.Request request = call.request;
    TxnToken token = request.token();
    if (++call.ticksSinceMessage < TIMEOUT_TICKS) {
      if (call.ticksSinceMessage % RESEND_TICKS == 0) {
        loop.send(token.serverId(), request);
      }
      return;
    }
    callsById.remove(request.callId());
    String reason = describeOwner(token, "does not answer");
    // An abort ends the transaction, also if the owner turns out to be only slow.
    TokenMessage.Step rollback =
        new TokenMessage.Rollback(Reply.Failure.of(ErrorCode.UNAVAILABLE, reason));
    loop.send(
        token.serverId(), createRequest(request.connectionId(), request.user(), token, rollback));
    call.callback.accept(TokenOutcome.answerUnknown(request.step(), reason));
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
