package io.probekv.core.replication.state;

import io.probekv.core.replication.context.HostContext;
import io.probekv.core.replication.context.Timeouts;

/**
 * What one replica knows of its group's leader, and of a leadership transfer. None of it is stored.
 */
public final class LeaderTracker {
  private final HostContext context;
  private final int groupId;
  private final HardStateStore hardStateStore;
  private int leaderId;
  private long contactAtMs;
  private long contactTerm;

  /** Unlike the ticks, this clock includes a pause of the process. */
  private long contactAtMicros;

  private long delayedInputUntilMs;
  private int transferTargetId;
  private long transferDeadlineMs;

  LeaderTracker(HostContext context, int groupId, HardStateStore hardStateStore) {
    this.context = context;
    this.groupId = groupId;
    this.hardStateStore = hardStateStore;
    contactAtMs = context.getNowMs();
  }

  /** Returns the current term's leader, or 0 if it is unknown. */
  public int getLeaderId() {
    return leaderId;
  }

  /**
   * Returns where requests should go: to the target while this replica transfers its leadership.
   */
  public int getEffectiveLeaderId() {
    return transferTargetId == 0 ? leaderId : transferTargetId;
  }

  public void setLeaderId(int newLeaderId) {
    if (newLeaderId != leaderId) {
      leaderId = newLeaderId;
      transferTargetId = 0;
      if (newLeaderId != 0 && newLeaderId != context.serverId) {
        endTransfer();
      }
      long term = hardStateStore.getTerm();
      context.notifyListener(listener -> listener.onLeaderChanged(groupId, newLeaderId, term));
    }
  }

  public void recordContact() {
    contactAtMs = context.getNowMs();
    long nowMicros = context.loop.readMonotonicMicros();
    if (hasContactGap(nowMicros)) {
      delayedInputUntilMs = contactAtMs + Timeouts.HEARTBEAT_MS;
    }
    contactTerm = hardStateStore.getTerm();
    contactAtMicros = nowMicros;
  }

  /** Returns whether the leader's messages may have been queued during a pause or a partition. */
  public boolean isInputDelayed() {
    return hasContactGap(context.loop.readMonotonicMicros())
        || context.getNowMs() < delayedInputUntilMs;
  }

  private boolean hasContactGap(long nowMicros) {
    return contactTerm == hardStateStore.getTerm()
        && nowMicros - contactAtMicros > 1000L * Timeouts.LEADER_CONTACT_MS;
  }

  public long getContactAgeMs() {
    return context.getNowMs() - contactAtMs;
  }

  public void setContactAgeMs(long ageMs) {
    contactAtMs = context.getNowMs() - ageMs;
  }

  /** Sets the server to which this leader transfers, or 0. A change of leader resets it. */
  public void setTransferTargetId(int serverId) {
    transferTargetId = serverId;
  }

  public boolean hasTransferTarget() {
    return transferTargetId != 0;
  }

  /**
   * Returns whether a transfer from or to this replica has started, and has neither produced a
   * leader nor timed out.
   */
  public boolean isTransferring() {
    return context.getNowMs() < transferDeadlineMs;
  }

  public void restartTransferTimer() {
    transferDeadlineMs = context.getNowMs() + Timeouts.TRANSFER_MS;
  }

  public void endTransfer() {
    transferDeadlineMs = 0;
  }
}
