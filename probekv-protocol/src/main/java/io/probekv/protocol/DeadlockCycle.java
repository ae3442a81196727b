package io.probekv.protocol;

import java.util.List;
import java.util.stream.Collectors;

/** A validated wait cycle. Each member waits for the next, and the first member is the victim. */
public record DeadlockCycle(List<Member> members) {
  /**
   * A transaction that requested {@code key} in {@code mode}, which the next member holds in {@code
   * heldMode}.
   */
  public record Member(
      TxnId txnId, String label, Key key, LockMode mode, LockMode heldMode, int shardId) {
    @Override
    public String toString() {
      String name =
          label.isEmpty() ? txnId.toString() : txnId + " (" + Printable.escapeText(label) + ")";
      return name
          + " waits for "
          + mode
          + " on "
          + key
          + " at shard "
          + shardId
          + ", held "
          + heldMode
          + " by";
    }
  }

  @Override
  public String toString() {
    return members.isEmpty()
        ? ""
        : members.stream().map(Member::toString).collect(Collectors.joining(" -> "))
            + " -> "
            + members.get(0).txnId();
  }
}
