package io.probekv.core.shard.control;

import io.probekv.core.replication.LossEpochs;
import io.probekv.core.runtime.Loop;
import io.probekv.core.shard.drain.LockDrain;
import io.probekv.core.shard.environment.LeaderComponent;
import io.probekv.core.shard.leader.LeaderContext;
import io.probekv.core.shard.leader.WriteGate;
import io.probekv.core.shard.locking.LockService;
import io.probekv.core.shard.locking.ShardTransaction;
import io.probekv.core.shard.state.ControlState;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardState;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.ClusterReply;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.StandbyRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.peer.Vote;
import io.probekv.protocol.wire.ClusterVersions;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Executes the {@link ShardRequest}s of a shard's leader. */
public final class ControlService implements LeaderComponent {
  /** After this wait, a client is sent to look for another leader. */
  private static final long TIMEOUT_MS = 5000;

  private static final int MAX_PENDING_REQUESTS = 4096;
  private static final long MAX_UNAPPLIED_BYTES = 8 << 20;

  /** A request without a reply. */
  private static final class Call {
    final Consumer<Reply> onReply;
    final long deadlineMs;

    /** Whether it waits only for the outcomes of the shard's prepares. */
    boolean awaitsOutcomes;

    Call(Consumer<Reply> onReply, long deadlineMs) {
      this.onReply = onReply;
      this.deadlineMs = deadlineMs;
    }
  }

  private final LeaderContext context;
  private final LockService locks;
  private final ShardState state;
  private final WriteGate gate;
  private final StandbyService standby;
  private final Set<Call> calls = new LinkedHashSet<>();
  private @Nullable TxnId lastLoadId;

  /** The transactions with locks that the last proposed mode restricts, or null for none. */
  private @Nullable LockDrain drain;

  public ControlService(LeaderContext context, LockService locks) {
    this.context = context;
    this.locks = locks;
    state = context.state;
    gate = context.writeGate;
    standby = new StandbyService(context);
  }

  /** Answers {@code request} once, possibly inside this call. */
  public void handleRequest(ShardRequest request, Consumer<Reply> onReply) {
    Reply.Failure refusal = findOverload(request);
    if (refusal != null) {
      onReply.accept(refusal);
      return;
    }
    Call call = new Call(onReply, context.loop.getMonotonicMs() + TIMEOUT_MS);
    Runnable onDone = () -> sendReply(call, createResult());
    calls.add(call);
    try {
      if (request instanceof ShardRequest.SetWriteMode setting) {
        setWriteMode(setting, call);
      } else if (request instanceof ShardRequest.Load load) {
        loadWrites(load, onDone);
      } else if (request instanceof StandbyRequest standbyRequest) {
        standby.handleRequest(standbyRequest, onDone);
      } else {
        context.replica.confirmLeadership(onDone);
      }
    } catch (RequestException e) {
      sendReply(call, Reply.Failure.of(e.getCode(), String.valueOf(e.getMessage())));
    }
  }

  private Reply.@Nullable Failure findOverload(ShardRequest request) {
    if (calls.size() == MAX_PENDING_REQUESTS) {
      return createFailure(ErrorCode.OVERLOADED, "has too many pending control requests");
    }
    if (!(request instanceof ShardRequest.Load || request instanceof StandbyRequest.Stage)) {
      return null;
    }
    if (context.environment.isDiskFull.getAsBoolean()) {
      return createFailure(ErrorCode.UNAVAILABLE, "refuses writes: its leader's disk is full");
    }
    if (state.getData().needsEarlyCheckpoint()) {
      context.replica.requestCheckpoint(() -> {});
    }
    return context.replica.getUnappliedBytes() > MAX_UNAPPLIED_BYTES
            || context.replica.isLogFull()
            || state.getData().isStoreBehind()
        ? createFailure(ErrorCode.OVERLOADED, "has too many writes waiting for its log or store")
        : null;
  }

  private Reply.Failure createFailure(ErrorCode code, String reason) {
    return Reply.Failure.of(code, "shard " + context.shardId + " " + reason);
  }

  /** A refused request logs the current mode, so that its reply follows that mode's command. */
  private void setWriteMode(ShardRequest.SetWriteMode setting, Call call) {
    if (setting.canReplace(gate.getMode())) {
      gate.setMode(setting.mode());
    }
    context.log.appendCommand(
        new ShardCommand.SetWriteMode(gate.getMode(), context.clock.nextTimestamp()),
        () -> {
          call.awaitsOutcomes = true;
          replyIfDrained(call);
        });
    if (gate.getMode().isRestricted()) {
      drain = new LockDrain(context, locks, this::usesRestrictedKey);
    }
    advanceDrain();
  }

  private void replyIfDrained(Call call) {
    if (drain == null || drain.findRemaining() == null) {
      sendReply(call, createResult());
    }
  }

  /** Loads and rounds take no locks, so no lock on their keys may outlive the mode's start. */
  private boolean usesRestrictedKey(ShardTransaction transaction) {
    WriteMode mode = gate.getMode();
    ShardCommand.Prepare prepare = transaction.getPrepare();
    if (prepare == null) {
      return transaction.hasHold(mode::coversKey) || transaction.hasWaitingCall(gate::refusesCall);
    }
    // It may have released its written keys early.
    return prepare.writes().stream().anyMatch(write -> mode.coversKey(write.key()))
        || prepare.replacements().stream().anyMatch(add -> mode.coversKey(add.key()))
        || prepare.readKeys().stream().anyMatch(mode::coversKey);
  }

  private void advanceDrain() {
    if (drain == null || drain.findRemaining() == null || !gate.getMode().isRestricted()) {
      drain = null;
    } else {
      Vote.Refused refusal = gate.createRefusal();
      drain.abortTransactions(refusal.code(), refusal.message());
    }
  }

  /** A load is logged as the commit of a transaction on this shard alone. */
  private void loadWrites(ShardRequest.Load load, Runnable onApplied) {
    WriteMode mode = gate.getMode();
    boolean isOwner =
        mode.ownerId() == load.ownerId()
            && (mode.kind() == WriteMode.Kind.RESTORING || standby.acceptsLoad(load.ownerId()));
    if (!isOwner) {
      throw new RequestException(
          ErrorCode.ERR,
          "shard " + context.shardId + " takes no load from this owner: " + mode.describeCluster());
    }
    WriteCursor cursor = new WriteCursor().reset(load.writes());
    int[] indexes = new int[load.writes().size()];
    int count = 0;
    boolean hasTtl = false;
    while (cursor.next()) {
      if (!mode.coversKey(cursor)) {
        throw new RequestException(
            ErrorCode.ERR, "key " + cursor.toKey() + " lacks the prefix " + mode.prefix());
      }
      if (cursor.getSlot() >= state.getFirstSlot() && cursor.getSlot() < context.getEndSlot()) {
        indexes[count++] = cursor.getIndex();
        hasTtl |= cursor.getTtlMs() != 0;
      }
    }
    WriteList writes = load.writes().select(indexes, count, cursor);
    if (!hasTtl) {
      proposeLoad(writes, ShardCommand.Prepare.NO_SHARD_TIME, onApplied);
      return;
    }
    long shardTime = context.expiry.readPrepareTime();
    if (gate.getLoadStartTime() == ShardCommand.Prepare.NO_SHARD_TIME
        && context.environment.clusterVersion.getAsInt() < ClusterVersions.FOURTH) {
      proposeLoad(writes, shardTime, onApplied);
      return;
    }
    if (gate.getLoadStartTime() == ShardCommand.Prepare.NO_SHARD_TIME) {
      gate.setLoadStartTime(shardTime);
      context.log.appendCommand(new ShardCommand.SetLoadStartTime(shardTime), () -> {});
    }
    long elapsedMs = Math.max(0, shardTime - gate.getLoadStartTime()) / 1000;
    proposeLoad(reduceTtls(writes, elapsedMs), shardTime, onApplied);
  }

  /** Subtracts {@code elapsedMs} from each TTL, and omits the puts that have none left. */
  private static WriteList reduceTtls(WriteList writes, long elapsedMs) {
    WriteList.Builder builder = new WriteList.Builder();
    for (WriteCursor write = new WriteCursor().reset(writes); write.next(); ) {
      long ttlMs = write.getTtlMs();
      if (ttlMs == 0) {
        builder.appendCopy(write);
      } else if (ttlMs > elapsedMs) {
        builder.appendPut(
            write,
            write.getKeyBuffer(),
            write.getValueOffset(),
            write.getValueLength(),
            ttlMs - elapsedMs,
            write.getValueKind());
      }
    }
    return builder.build();
  }

  private void proposeLoad(WriteList writes, long shardTime, Runnable onApplied) {
    long timestamp = context.clock.nextTimestamp();
    gate.recordProposal(timestamp);
    context.log.appendCommand(
        new ShardCommand.Prepare(
            allocateLoadId(),
            timestamp,
            timestamp,
            timestamp,
            shardTime,
            new int[] {context.shardId},
            writes,
            List.of(),
            List.of(),
            List.of(),
            LossEpochs.getEpoch(context.replica.getTerm())),
        (int) writes.getSizeBytes(),
        false,
        () -> {
          gate.recordApplied();
          onApplied.run();
        });
  }

  private TxnId allocateLoadId() {
    Loop loop = context.loop;
    lastLoadId =
        new TxnId(
            loop.getServerId(),
            loop.getLoopIndex(),
            lastLoadId == null ? loop.getRandom().nextLong() : lastLoadId.incarnation(),
            lastLoadId == null ? 1 : lastLoadId.sequence() + 1);
    return lastLoadId;
  }

  private Reply createResult() {
    ControlState control = state.getControl();
    return new ClusterReply.FromShard(
        new ShardResult(
            state.getEndSlot(),
            control.getMode(),
            context.clock.nextTimestamp(),
            control.findStandby(),
            control.getVoteTimestamp(),
            standby.listReports()));
  }

  private void sendReply(Call call, Reply reply) {
    if (calls.remove(call)) {
      call.onReply.accept(reply);
    }
  }

  @Override
  public void tick() {
    gate.expireReads();
    advanceDrain();
    if (calls.isEmpty()) {
      return;
    }
    for (Call call : List.copyOf(calls)) {
      if (call.deadlineMs <= context.loop.getMonotonicMs()) {
        sendReply(
            call,
            call.awaitsOutcomes
                ? createFailure(ErrorCode.UNAVAILABLE, "has a transaction in doubt")
                : ClusterReply.createRedirect(0));
      } else if (call.awaitsOutcomes) {
        replyIfDrained(call);
      }
    }
  }

  @Override
  public void close() {
    List.copyOf(calls).forEach(call -> sendReply(call, ClusterReply.createRedirect(0)));
  }
}
