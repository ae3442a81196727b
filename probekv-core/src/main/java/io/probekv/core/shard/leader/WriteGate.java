package io.probekv.core.shard.leader;

import io.probekv.core.shard.environment.ShardEnvironment;
import io.probekv.core.shard.state.ControlState;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.FailureReason;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import java.util.ArrayDeque;

/**
 * Enforces a shard's {@link WriteMode} at its leader. It refuses the calls that lock, and delays
 * snapshot reads behind the writes that take no locks: loads, and the rounds of a standby.
 */
public final class WriteGate {
  private static final long READ_TIMEOUT_MS = 3000;
  private static final int MAX_WAITING_READS = 20_000;

  private record WaitingRead(
      ShardMessage.Call call,
      long timestamp,
      Runnable continuation,
      Runnable onRejected,
      long deadlineMs) {}

  private final ShardEnvironment environment;
  private final ControlState control;

  /** For each proposed command that may write, its timestamp. */
  private final ArrayDeque<Long> unappliedTimestamps = new ArrayDeque<>();

  private final WriteCursor cursor = new WriteCursor();
  private ArrayDeque<WaitingRead> waitingReads = new ArrayDeque<>();

  /** The mode after the last proposed command. */
  private WriteMode mode;

  private boolean isRestricted;

  /** The {@link ControlState#getLoadStartTime} after the last proposed command. */
  private long loadStartTime;

  WriteGate(ShardEnvironment environment, ControlState control) {
    this.environment = environment;
    this.control = control;
    mode = control.getMode();
    isRestricted = mode.isRestricted();
    loadStartTime = control.getLoadStartTime();
  }

  public WriteMode getMode() {
    return mode;
  }

  /** Takes the mode of a command that is being proposed. */
  public void setMode(WriteMode proposed) {
    mode = proposed;
    isRestricted = mode.isRestricted();
    loadStartTime = isRestricted ? loadStartTime : ShardCommand.Prepare.NO_SHARD_TIME;
  }

  public long getLoadStartTime() {
    return loadStartTime;
  }

  public void setLoadStartTime(long proposedShardTime) {
    loadStartTime = proposedShardTime;
  }

  /**
   * Returns whether the proposed mode restricts any key, or writes without locks are unapplied. A
   * lock holder would not see those.
   */
  public boolean isRestricted() {
    return isRestricted || !unappliedTimestamps.isEmpty();
  }

  public boolean refusesCall(ShardMessage.LockingCall call) {
    return isRestricted() && (!isRestricted || hasRestrictedKey(call));
  }

  private boolean hasRestrictedKey(ShardMessage.LockingCall call) {
    if (mode.prefix().getKeyLength() == 0) {
      return true;
    }
    if (call instanceof ShardMessage.Acquire acquire) {
      return acquire.keys().stream().anyMatch(mode::coversKey);
    }
    ShardMessage.Prepare prepare = (ShardMessage.Prepare) call;
    boolean isFound = false;
    for (cursor.reset(prepare.writes()); cursor.next(); ) {
      isFound |= mode.coversKey(cursor);
    }
    return isFound
        || prepare.conditions().stream().anyMatch(condition -> mode.coversKey(condition.key()));
  }

  public Vote.Refused createRefusal() {
    return isRestricted
        ? new Vote.Refused(
            ErrorCode.UNAVAILABLE,
            "refuses writes: " + describeMode(),
            FailureReason.WRITES_DISABLED.getId())
        : new Vote.Refused(ErrorCode.UNAVAILABLE, "is changing its write mode");
  }

  private String describeMode() {
    return mode.kind() == WriteMode.Kind.STANDBY && !control.followsPrimary(mode.ownerId())
        ? "the cluster must be empty to follow a primary, and is being checked"
        : mode.describeCluster();
  }

  /** Precedes the proposal of a command whose writes commit at or after {@code timestamp}. */
  public void recordProposal(long timestamp) {
    unappliedTimestamps.add(timestamp);
  }

  /** Follows the application of each such command. */
  public void recordApplied() {
    unappliedTimestamps.remove();
    ArrayDeque<WaitingRead> reads = waitingReads;
    waitingReads = new ArrayDeque<>();
    reads.forEach(this::continueRead);
  }

  /** Returns false if {@link #awaitWrites} would continue at once. */
  public boolean delaysRead(long timestamp) {
    return mayWriteUpTo(timestamp) || timestamp < control.getMinReadTimestamp();
  }

  /** Runs {@code continuation} once no write can appear at or before {@code timestamp}. */
  public void awaitWrites(
      ShardMessage.Call call, long timestamp, Runnable continuation, Runnable onRejected) {
    if (delaysRead(timestamp)) {
      long deadlineMs = environment.loop.getMonotonicMs() + READ_TIMEOUT_MS;
      continueRead(new WaitingRead(call, timestamp, continuation, onRejected, deadlineMs));
    } else {
      continuation.run();
    }
  }

  public void expireReads() {
    while (!waitingReads.isEmpty()
        && waitingReads.element().deadlineMs() <= environment.loop.getMonotonicMs()) {
      rejectRead(
          waitingReads.remove(),
          ErrorCode.UNAVAILABLE,
          "did not learn the outcome of the standby's round within " + READ_TIMEOUT_MS + " ms");
    }
  }

  private boolean mayWriteUpTo(long timestamp) {
    return (control.getVoteTimestamp() != 0 && control.getVoteTimestamp() <= timestamp)
        || (!unappliedTimestamps.isEmpty() && unappliedTimestamps.element() <= timestamp);
  }

  private void continueRead(WaitingRead read) {
    if (read.timestamp() < control.getMinReadTimestamp()) {
      rejectRead(
          read, ErrorCode.UNAVAILABLE, "is in a standby that has not copied its primary yet");
    } else if (!mayWriteUpTo(read.timestamp())) {
      read.continuation().run();
    } else if (waitingReads.size() < MAX_WAITING_READS) {
      waitingReads.add(read);
    } else {
      rejectRead(
          read, ErrorCode.OVERLOADED, "has the limit of " + MAX_WAITING_READS + " waiting reads");
    }
  }

  private void rejectRead(WaitingRead read, ErrorCode code, String reason) {
    read.onRejected().run();
    environment.rejectCall(read.call(), code, reason);
  }
}
