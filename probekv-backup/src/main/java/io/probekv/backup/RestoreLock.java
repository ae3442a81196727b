package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.client.internal.ShardControl;
import io.probekv.protocol.Key;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.control.ShardRequest;
import io.probekv.protocol.control.ShardResult;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Since;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A restore's ownership of the shards' write mode, under which they refuse every other writer of
 * its keys. The mode also records the restore's progress. Each run is an owner of its own, so one
 * that resumes a restore ends the earlier one's loads.
 */
final class RestoreLock {
  private static final Duration OUTAGE_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration QUERY_TIMEOUT = Duration.ofSeconds(30);
  private static final long SAVE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final Codec<Progress> CODEC = Codec.of(Progress.class);

  /** Every shard has one phase before any has the next. */
  enum Phase {
    /** The restore has yet to see that the cluster lacks its keys. */
    CHECKING,
    LOADING,
    COMPLETE,
    CANCELLED
  }

  /**
   * The detail of the write mode.
   *
   * @param startTimestamp the earlier of the target's time and the wall clock, before the first
   *     load; 0 if release 1.2.0 has started the restore
   * @param jobId 0 if a command runs the restore
   * @param epochId the cluster's when the ranges were loaded; an accepted loss may undo that
   * @param loadedRanges a {@link BitSet}, which only the first shard keeps current
   */
  record Progress(
      BackupBlock.Header backup,
      long timestamp,
      @Since(value = ClusterVersions.FOURTH, ignorable = true) long startTimestamp,
      long jobId,
      Phase phase,
      long epochId,
      byte[] loadedRanges,
      long keyCount) {
    Progress withPhase(Phase newPhase) {
      return new Progress(
          backup, timestamp, startTimestamp, jobId, newPhase, epochId, loadedRanges, keyCount);
    }

    Progress withJobId(long newJobId) {
      return new Progress(
          backup, timestamp, startTimestamp, newJobId, phase, epochId, loadedRanges, keyCount);
    }

    Progress withRanges(long newEpochId, BitSet ranges, long newKeyCount) {
      return new Progress(
          backup,
          timestamp,
          startTimestamp,
          jobId,
          phase,
          newEpochId,
          ranges.toByteArray(),
          newKeyCount);
    }
  }

  private final ShardControl shards;
  private final Key prefix;
  private final long ownerId = new SecureRandom().nextLong() | 1;
  private final List<WriteMode> initialModes;
  private volatile @Nullable Progress progress;
  private List<RangeTask.Slots> skippedSlots = List.of();
  private long nextSaveNanos = System.nanoTime();

  /** Reads the shards' modes. Throws if the cluster is a standby, or is fenced. */
  RestoreLock(ProbeKvClient client, Key prefix) throws IOException {
    shards = ShardControl.of(client);
    this.prefix = prefix;
    initialModes = listModes(shards.sendToAll(new ShardRequest.GetState(), QUERY_TIMEOUT));
    for (WriteMode mode : initialModes) {
      if (mode.isRestricted() && mode.kind() != WriteMode.Kind.RESTORING) {
        throw new IllegalStateException("cannot restore: " + mode.describeCluster());
      }
    }
  }

  long getOwnerId() {
    return ownerId;
  }

  Progress getProgress() {
    return Objects.requireNonNull(progress);
  }

  /** Returns the mode of an earlier restore that has not ended after it began to load, or null. */
  @Nullable WriteMode findUnfinishedMode() {
    return initialModes.stream()
        .filter(mode -> hasPhase(mode, Phase.LOADING))
        .findFirst()
        .orElse(null);
  }

  /** Returns the last restore if it is complete on the first shard, or null. */
  @Nullable Progress findCompleteRestore() {
    return hasPhase(initialModes.get(0), Phase.COMPLETE)
        ? decodeProgress(initialModes.get(0))
        : null;
  }

  static String encodeProgress(Progress progress) {
    return "restore:" + Base64.getEncoder().encodeToString(CODEC.encode(progress));
  }

  /** Returns null if {@code mode} is not a restore's. */
  static @Nullable Progress decodeProgress(WriteMode mode) {
    return mode.detail().startsWith("restore:")
        ? CODEC.decode(Base64.getDecoder().decode(mode.detail().substring("restore:".length())))
        : null;
  }

  private static boolean hasPhase(WriteMode mode, Phase phase) {
    Progress decoded = decodeProgress(mode);
    return decoded != null && decoded.phase() == phase;
  }

  /** Starts a restore. It replaces one that was interrupted before it began to load. */
  void acquire(Progress checking) throws IOException {
    progress = checking;
    List<WriteMode> modes =
        listModes(shards.sendToAll(new ShardRequest.SetWriteMode(createMode(), 0), OUTAGE_TIMEOUT));
    if (!modes.stream().allMatch(this::isOwn)
        && modes.stream().allMatch(mode -> hasPhase(mode, Phase.CHECKING))) {
      modes = replaceOwners(modes);
    }
    if (!modes.stream().allMatch(this::isOwn)) {
      setPhaseWherePossible(Phase.CANCELLED);
      throw new IllegalStateException("another restore or a standby has started on the cluster");
    }
  }

  /** Continues the {@code earlier} restore. Returns false if its run has loaded every key. */
  boolean takeOver(Progress earlier, long jobId) throws IOException {
    progress = earlier.withJobId(jobId);
    List<WriteMode> modes = replaceOwners(initialModes);
    for (WriteMode mode : modes) {
      Progress complete = isComplete(mode) ? decodeProgress(mode) : null;
      if (complete != null && complete.epochId() == getEpochId()) {
        progress = complete.withJobId(jobId);
        return false;
      }
    }
    if (modes.stream().anyMatch(this::isComplete)) {
      // An accepted loss has taken the other shards back to the middle of the restore.
      skippedSlots = listCompleteSlots();
      progress = getProgress().withRanges(getEpochId(), new BitSet(), 0);
    }
    if (modes.stream().anyMatch(mode -> hasPhase(mode, Phase.CANCELLED))) {
      throw new IllegalStateException(
          "the restore was cancelled; finish that with 'probekv restore --cancel'");
    }
    requireOwn(modes);
    return true;
  }

  private List<RangeTask.Slots> listCompleteSlots() throws IOException {
    List<RangeTask.Slots> slots = new ArrayList<>();
    int firstSlot = 0;
    for (ShardResult shard :
        SlotRanges.awaitValue(shards.sendToAll(new ShardRequest.GetState(), QUERY_TIMEOUT))) {
      if (isComplete(shard.mode())) {
        slots.add(new RangeTask.Slots(firstSlot, shard.endSlot()));
      }
      firstSlot = shard.endSlot();
    }
    return slots;
  }

  /** Returns the slots that an earlier run has opened to writes, which a load would undo. */
  List<RangeTask.Slots> getSkippedSlots() {
    return skippedSlots;
  }

  /** Returns whether {@code mode} is the end of this restore, and not of an earlier one. */
  private boolean isComplete(WriteMode mode) {
    Progress other = decodeProgress(mode);
    return other != null
        && other.phase() == Phase.COMPLETE
        && other.backup().isSameBackup(getProgress().backup())
        && other.timestamp() == getProgress().timestamp()
        && mode.prefix().equals(prefix);
  }

  /** Ends any restore, and returns false if there was none. */
  boolean cancel() throws IOException {
    WriteMode restricted =
        initialModes.stream().filter(WriteMode::isRestricted).findFirst().orElse(null);
    if (restricted == null) {
      return false;
    }
    progress = Objects.requireNonNull(decodeProgress(restricted)).withPhase(Phase.CANCELLED);
    if (replaceOwners(initialModes).stream().anyMatch(WriteMode::isRestricted)) {
      throw new SupersededException();
    }
    return true;
  }

  /** Throws unless this run still owns every shard, or the restore is complete there. */
  void setPhase(Phase phase) throws IOException {
    requireOwn(
        setPhaseWherePossible(phase).stream()
            .filter(mode -> phase != Phase.COMPLETE || !isComplete(mode))
            .toList());
  }

  private List<WriteMode> setPhaseWherePossible(Phase phase) throws IOException {
    progress = getProgress().withPhase(phase);
    return listModes(shards.sendToAll(createChange(ownerId), OUTAGE_TIMEOUT));
  }

  long getEpochId() {
    return shards.getTransport().getEpochId();
  }

  /** Returns false, and forgets the loaded ranges, if the cluster has accepted a loss since. */
  boolean confirmRanges() throws IOException {
    checkOwner();
    Progress loaded = getProgress();
    long epochId = getEpochId();
    progress = loaded.epochId() == epochId ? loaded : loaded.withRanges(epochId, new BitSet(), 0);
    return loaded.epochId() == epochId;
  }

  /** Lets a later run skip the range. Thread-safe. */
  synchronized void recordRange(RangeTask.Result result) {
    Progress current = getProgress();
    BitSet ranges = BitSet.valueOf(current.loadedRanges());
    ranges.set(result.rangeIndex());
    progress =
        current.withRanges(current.epochId(), ranges, current.keyCount() + result.keyCount());
    if (System.nanoTime() - nextSaveNanos >= 0) {
      nextSaveNanos = System.nanoTime() + SAVE_INTERVAL_NANOS;
      // If it is lost, a later run loads more ranges again.
      var unused = shards.sendToFirst(createChange(ownerId), QUERY_TIMEOUT);
    }
  }

  /** Throws if another run has taken over. */
  void checkOwner() throws IOException {
    requireOwn(listModes(shards.sendToAll(new ShardRequest.GetState(), QUERY_TIMEOUT)));
  }

  /** Returns whether this run can load {@code key}. Throws if another run has taken over. */
  boolean coversKey(Key key) throws IOException {
    List<WriteMode> modes = listModes(shards.sendToAll(new ShardRequest.GetState(), QUERY_TIMEOUT));
    requireOwn(modes);
    return modes.stream().filter(this::isOwn).allMatch(mode -> mode.coversKey(key))
        && skippedSlots.stream()
            .noneMatch(
                slots -> slots.firstSlot() <= key.getSlot() && key.getSlot() < slots.endSlot());
  }

  private List<WriteMode> replaceOwners(List<WriteMode> modes) throws IOException {
    List<WriteMode> newModes = modes;
    for (long replacedId :
        modes.stream()
            .filter(WriteMode::isRestricted)
            .map(WriteMode::ownerId)
            .distinct()
            .toList()) {
      newModes = listModes(shards.sendToAll(createChange(replacedId), OUTAGE_TIMEOUT));
    }
    return newModes;
  }

  private ShardRequest createChange(long replacedOwnerId) {
    return new ShardRequest.SetWriteMode(
        createMode(), replacedOwnerId, /* requiresRestriction= */ true);
  }

  private WriteMode createMode() {
    Progress current = getProgress();
    return new WriteMode(
        current.phase() == Phase.CHECKING || current.phase() == Phase.LOADING
            ? WriteMode.Kind.RESTORING
            : WriteMode.Kind.READ_WRITE,
        ownerId,
        prefix,
        encodeProgress(current),
        /* coversMarkers= */ true);
  }

  private boolean isOwn(WriteMode mode) {
    return mode.ownerId() == ownerId;
  }

  private void requireOwn(List<WriteMode> modes) {
    if (!modes.stream()
        .allMatch(mode -> isOwn(mode) || (!skippedSlots.isEmpty() && isComplete(mode)))) {
      throw new SupersededException();
    }
  }

  private static List<WriteMode> listModes(CompletableFuture<List<ShardResult>> results)
      throws IOException {
    return SlotRanges.awaitValue(results).stream().map(ShardResult::mode).toList();
  }

  /** Another run owns the restore. */
  static final class SupersededException extends IllegalStateException {
    private static final long serialVersionUID = 1;

    SupersededException() {
      super("another run has resumed or ended this restore");
    }
  }
}
