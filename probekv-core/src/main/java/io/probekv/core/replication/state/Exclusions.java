package io.probekv.core.replication.state;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.format.HardState;
import io.probekv.protocol.peer.Exclusion;
import io.probekv.protocol.peer.RaftMessage;
import io.probekv.protocol.peer.RaftMessage.ExclusionReply;
import io.probekv.protocol.peer.RaftMessage.ExclusionUpdate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Ends the {@link Exclusion}s that release 1.2.0 has left on a replica's disk or at its peers.
 *
 * <p>The replica holds no record for another voter, so none can recover from it alone. With a
 * record of its own it is recovering, and so is in no quorum, until the holder has revoked the
 * record. See journal/decisions/exclusion-records-in-upgrade.md.
 */
public final class Exclusions {
  private final HostContext context;
  private final int groupId;
  private final HardStateStore hardStateStore;
  private final IncarnationFencing fencing;

  /** A holder of release 1.2.0 applies only an update that repeats its token. */
  private final Map<Integer, Long> tokensByHolderId = new HashMap<>();

  /** Is 0 until the first revocation, and again after each new record. */
  private long nonce;

  Exclusions(
      HostContext context, int groupId, HardStateStore hardStateStore, IncarnationFencing fencing) {
    this.context = context;
    this.groupId = groupId;
    this.hardStateStore = hardStateStore;
    this.fencing = fencing;
  }

  private List<Exclusion> getRecords() {
    return hardStateStore.getHardState().getHistory().exclusions();
  }

  /** Must precede the replica's first message, and every other method. */
  public void removeHeldRecords() {
    removeRecords(record -> record.authorId() != context.serverId);
  }

  /** Returns the servers that may hold a record of this replica. */
  public List<Integer> listHolderIds() {
    return getRecords().stream().map(Exclusion::holderId).distinct().toList();
  }

  /** Adds the records of this replica's earlier disks that {@code reply} lists. */
  public void adoptRecords(RaftMessage.RecoveryReply reply) {
    for (Exclusion record : reply.exclusions()) {
      if (record.authorId() == context.serverId && !getRecords().contains(record)) {
        saveRecords(Stream.concat(getRecords().stream(), Stream.of(record)).toList());
        nonce = 0;
      }
    }
  }

  public void sendRevocations() {
    for (Exclusion record : getRecords()) {
      nonce = nonce != 0 ? nonce : context.generateNonce();
      long token = tokensByHolderId.getOrDefault(record.holderId(), 0L);
      context.loop.send(
          record.holderId(),
          new ExclusionUpdate(
              groupId,
              fencing.getOwnIncarnation(),
              nonce,
              token,
              null,
              record.membershipIndex(),
              0,
              false));
      // The witnesses then refuse the record even if a replaced process of the holder has it.
      for (Exclusion.Ticket ticket : record.witnesses()) {
        context.loop.send(
            ticket.serverId(),
            new RaftMessage.WitnessRequest(
                groupId, record.id(), ticket, Exclusion.Decision.REVOKED));
      }
    }
  }

  public void handleReply(int from, ExclusionReply reply) {
    if (reply.nonce() == nonce) {
      tokensByHolderId.put(from, reply.token());
      if (reply.isApplied()) {
        removeRecords(record -> record.holderId() == from);
      }
    }
  }

  /**
   * Confirms a revocation. The reply has no token, so the sender creates no further record.
   *
   * @param isCurrent false while the replica may have forgotten that the sender is replaced
   */
  public void handleUpdate(int from, ExclusionUpdate update, boolean isCurrent) {
    boolean isApplied = update.offer() == null && isCurrent;
    RaftMessage reply =
        new ExclusionReply(groupId, fencing.getOwnIncarnation(), update.nonce(), 0, 0, isApplied);
    fencing.runWhenDurable(() -> context.loop.send(from, reply));
  }

  /** {@link IncarnationFencing#runWhenDurable} waits for the write. */
  public void removeRecords(Predicate<Exclusion> isRemoved) {
    if (getRecords().stream().anyMatch(isRemoved)) {
      saveRecords(getRecords().stream().filter(isRemoved.negate()).toList());
    }
  }

  private void saveRecords(List<Exclusion> records) {
    HardState hardState = hardStateStore.getHardState();
    fencing.saveAndSync(hardState.withHistory(hardState.getHistory().withExclusions(records)));
  }
}
