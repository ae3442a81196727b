package io.probekv.core.shard.locking;

import io.probekv.core.collection.LazyLists;
import io.probekv.core.flow.Costs;
import io.probekv.core.flow.MemoryCharge;
import io.probekv.core.lock.LockOwner;
import io.probekv.core.lock.Waiter;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.stripe.StripeWriter;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's state in a leader's memory.
 *
 * <p>Whatever a wait, a dependency or recovery needs is allocated on first use.
 *
 * <p>It goes through the phases in order, and may be released or skip to {@code ABORTING}. From
 * {@code PROPOSED} on, only its outcome releases it. The withdrawal of an attempt to commit takes
 * it back to {@code READING}.
 */
public final class ShardTransaction extends LockOwner implements StripeWriter {
  public enum Phase {
    /** Takes locks for reads. */
    READING,
    /** Has a prepare that waits for locks. */
    PREPARING,
    /** The prepare is in the log and not yet applied. */
    PROPOSED,
    /** The prepare is durable, and the vote waits for the outcomes of its dependencies. */
    DEPENDENT,
    /** The shard has voted to commit. */
    PREPARED,
    /** An abort is in the log and not yet applied. */
    ABORTING
  }

  /** Is told once, when the transaction or its current attempt has released its locks. */
  public interface ReleaseListener {
    void onLocksReleased();
  }

  /** The cost of about 3,000 locks, which is one round of a large read. */
  private static final long MIN_LARGE_BYTES = 1 << 20;

  final long lockToken;
  final MemoryCharge charge;

  boolean isReleased;

  /** By wait id, in the order of arrival. It is null until a call waits. */
  private @Nullable Map<Integer, CallWait> waits;

  Phase phase = Phase.READING;

  int maxSlot;
  private int unansweredCheckCount;
  private int inDoubtCheckCount;
  final long createdMs;

  /** Set from {@code PREPARING} on, unless the transaction was restored from the log. */
  ShardMessage.@Nullable Prepare request;

  private @Nullable ConditionChecker conditionChecker;

  /** Every hold that has served a read has at most this serial. It is 0 before the first read. */
  long readSerial;

  /** The start timestamp of its last attempt that was withdrawn, or 0. */
  long withdrawnTimestamp;

  /** The add whose lock it has requested ahead of its next attempt. */
  Write.@Nullable Add reservedAdd;

  /** Set from {@code PROPOSED} on. */
  ShardCommand.@Nullable Prepare prepare;

  /** The striped counters that it has read, whose coordinator has therefore locked all stripes. */
  private Set<Key> readStripedKeys = Set.of();

  /** Whether its reads accept the writes of undecided transactions. */
  boolean readsUncommitted;

  /** Whether its written keys may go to other transactions before its outcome is known. */
  boolean releasesEarly;

  /** The transactions, not known to have committed, whose writes it read or replaces. */
  List<ShardTransaction> dependencies = List.of();

  private List<ShardTransaction> dependents = List.of();
  private boolean hasAbortedDependency;

  /** Its last wait that its coordinator has reported to block a lock holder, or 0. */
  int deepWaitId;

  /** The prepare timestamps that recovery has collected, by shard id. */
  private @Nullable Int2LongOpenHashMap recoveredVotes;

  private @Nullable Set<ReleaseListener> releaseListeners;
  private @Nullable Set<Consumer<Vote>> voteListeners;
  private int lastMark;
  private long readKeyCount;
  private long readKeyBytes;

  ShardTransaction(
      TxnId txnId, long age, String label, long lockToken, long createdMs, MemoryCharge charge) {
    super(txnId, age, label);
    this.lockToken = lockToken;
    this.createdMs = createdMs;
    this.charge = charge;
  }

  /** Returns when the owner of {@code waiter} began to wait for its key. */
  public static long getWaitStartMs(Waiter waiter) {
    CallWait wait = ((ShardTransaction) waiter.getOwner()).findWait(waiter.getWaitId());
    WithdrawnWaits.Entry withdrawn = wait == null ? null : wait.withdrawnWait;
    return withdrawn != null && withdrawn.key().equals(waiter.getLock().getKey())
        ? withdrawn.queuedAtMs()
        : waiter.getQueuedAtMs();
  }

  public long getLockToken() {
    return lockToken;
  }

  public long getCreatedMs() {
    return createdMs;
  }

  public Phase getPhase() {
    return phase;
  }

  @Override
  public boolean isReleased() {
    return isReleased;
  }

  public int getMaxSlot() {
    return maxSlot;
  }

  public ShardMessage.@Nullable Prepare getRequest() {
    return request;
  }

  public ShardCommand.@Nullable Prepare getPrepare() {
    return prepare;
  }

  public long getWithdrawnTimestamp() {
    return withdrawnTimestamp;
  }

  public boolean releasesEarly() {
    return releasesEarly;
  }

  public List<ShardTransaction> getDependencies() {
    return dependencies;
  }

  public List<ShardTransaction> getDependents() {
    return dependents;
  }

  public boolean hasAbortedDependency() {
    return hasAbortedDependency;
  }

  public int getUnansweredCheckCount() {
    return unansweredCheckCount;
  }

  public int getInDoubtCheckCount() {
    return inDoubtCheckCount;
  }

  public long getChargedBytes() {
    return charge.getBytes();
  }

  boolean isLarge() {
    return charge.getBytes() >= MIN_LARGE_BYTES;
  }

  public int[] listWaitIds() {
    return getWaits().stream().mapToInt(wait -> wait.call.waitId()).toArray();
  }

  public void startAttempt(ShardMessage.Prepare request) {
    phase = Phase.PREPARING;
    this.request = request;
    conditionChecker = request.conditions().isEmpty() ? null : new ConditionChecker(request);
  }

  /** Returns a mark that none of its holds has had. */
  public int allocateMark() {
    return ++lastMark;
  }

  /** Returns the checker of the latest attempt, or null if that has no conditions. */
  public @Nullable ConditionChecker getConditionChecker() {
    return conditionChecker;
  }

  /** Enters {@code phase}, from {@code PROPOSED} on, with the logged {@code prepare}. */
  public void setPrepare(Phase phase, ShardCommand.Prepare prepare) {
    this.phase = phase;
    this.prepare = prepare;
  }

  public void startAbort() {
    phase = Phase.ABORTING;
    releasesEarly = false;
  }

  public void recordAbortedDependency() {
    hasAbortedDependency = true;
  }

  public void removeDependency(ShardTransaction writer) {
    dependencies.remove(writer);
  }

  public void clearDependents() {
    dependents = List.of();
  }

  public void setUnansweredCheckCount(int count) {
    unansweredCheckCount = count;
  }

  /** Counts an owner check that found it in doubt, and returns the number of earlier ones. */
  public int recordInDoubtCheck() {
    return inDoubtCheckCount++;
  }

  public boolean hasRecoveredVote(int shardId) {
    return recoveredVotes != null && recoveredVotes.containsKey(shardId);
  }

  /**
   * Returns the modifiable prepare timestamps that recovery has collected for its attempt, by shard
   * id.
   */
  public Int2LongOpenHashMap getRecoveredVotes() {
    if (recoveredVotes == null) {
      recoveredVotes = new Int2LongOpenHashMap();
    }
    return recoveredVotes;
  }

  /** Charges the locks of a read of {@code keys}. */
  void chargeRead(List<Key> keys) {
    readKeyCount += keys.size();
    for (int i = 0; i < keys.size(); i++) {
      readKeyBytes += keys.get(i).getBytes().length;
    }
    chargePrepare(0);
  }

  /** Charges a prepare of {@code costBytes} in place of that of an earlier attempt. */
  void chargePrepare(long costBytes) {
    charge.setBytes(Costs.estimateTransaction(readKeyCount, readKeyBytes, costBytes));
  }

  /** Returns whether its prepare is in the log, but this leader cannot state the vote yet. */
  public boolean isVotePending() {
    return prepare != null && phase != Phase.PREPARED;
  }

  /** Returns the start timestamp of its current attempt to commit, or 0 without one. */
  public long getStartTimestamp() {
    if (prepare != null) {
      return prepare.startTimestamp();
    }
    return request == null ? 0 : request.startTimestamp();
  }

  /** Forgets its attempts up to {@code startTimestamp}. */
  void resetAttempt(long startTimestamp) {
    phase = Phase.READING;
    withdrawnTimestamp = startTimestamp;
    request = null;
    prepare = null;
    reservedAdd = null;
    recoveredVotes = null;
    inDoubtCheckCount = 0;
  }

  public void addReleaseListener(ReleaseListener listener) {
    if (releaseListeners == null) {
      releaseListeners = new LinkedHashSet<>();
    }
    releaseListeners.add(listener);
  }

  public void removeReleaseListener(ReleaseListener listener) {
    Objects.requireNonNull(releaseListeners).remove(listener);
  }

  void notifyReleaseListeners() {
    Set<ReleaseListener> listeners = releaseListeners;
    releaseListeners = null;
    if (listeners != null) {
      listeners.forEach(ReleaseListener::onLocksReleased);
    }
  }

  void addReadStripedKey(Key key) {
    readStripedKeys = readStripedKeys.isEmpty() ? new HashSet<>() : readStripedKeys;
    readStripedKeys.add(key);
  }

  public void addDependency(ShardTransaction writer) {
    if (!dependencies.contains(writer)) {
      dependencies = LazyLists.appendElement(dependencies, writer);
      writer.dependents = LazyLists.appendElement(writer.dependents, this);
    }
  }

  /** The listener for a repeated message must equal that for its original. */
  public void addVoteListener(Consumer<Vote> listener) {
    if (voteListeners == null) {
      voteListeners = new LinkedHashSet<>(2);
    }
    voteListeners.add(listener);
  }

  public void notifyVoteListeners(Vote vote) {
    Set<Consumer<Vote>> listeners = voteListeners;
    voteListeners = null;
    if (listeners != null) {
      listeners.forEach(listener -> listener.accept(vote));
    }
  }

  public @Nullable CallWait findWait(int waitId) {
    return waits == null ? null : waits.get(waitId);
  }

  public boolean hasWaitingCall(Predicate<ShardMessage.LockingCall> matchesCall) {
    return getWaits().stream().anyMatch(wait -> matchesCall.test(wait.call));
  }

  boolean hasWaits() {
    return waits != null && !waits.isEmpty();
  }

  /** Returns a view of its waiting calls, in the order of their arrival. */
  Collection<CallWait> getWaits() {
    return waits == null ? List.of() : waits.values();
  }

  void addWait(CallWait wait) {
    if (waits == null) {
      waits = new LinkedHashMap<>();
    }
    waits.put(wait.call.waitId(), wait);
  }

  void removeWait(CallWait wait) {
    if (waits != null) {
      waits.remove(wait.call.waitId(), wait);
    }
  }

  void clearWaits() {
    waits = null;
  }

  @Override
  public boolean hasReadStripedKey(Key key) {
    return readStripedKeys.contains(key);
  }
}
