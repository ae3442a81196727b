package io.probekv.protocol;

import java.util.List;
import java.util.stream.Collectors;

/**
 * A validated wait cycle. Each member waits for the next, and the first member is the victim.
 *
 * @param omittedCount the number of further members, which were too large to report
 */
public record DeadlockCycle(List<Member> members, int omittedCount) {
  private static final int MAX_DESCRIBED_MEMBERS = 32;
  private static final int MEMBER_OVERHEAD_BYTES = 48;

  /**
   * A transaction that requested {@code key} in {@code mode}, which the next member holds in {@code
   * heldMode}.
   */
  public record Member(
      TxnId txnId, String label, Key key, LockMode mode, LockMode heldMode, int shardId) {
    public Member {
      key = key.getBaseKey();
    }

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

  public DeadlockCycle(List<Member> members) {
    this(members, 0);
  }

  /** Returns the cycle with as many leading members as fit in about {@code maxBytes}. */
  public DeadlockCycle truncateToBytes(int maxBytes) {
    long bytes = 0;
    for (int i = 0; i < members.size(); i++) {
      Member member = members.get(i);
      bytes += MEMBER_OVERHEAD_BYTES + member.key().getBytes().length + member.label().length();
      if (bytes > maxBytes) {
        return new DeadlockCycle(
            List.copyOf(members.subList(0, i)), omittedCount + members.size() - i);
      }
    }
    return this;
  }

  @Override
  public String toString() {
    if (members.isEmpty()) {
      return "";
    }
    int otherCount = omittedCount + Math.max(0, members.size() - MAX_DESCRIBED_MEMBERS);
    return members.stream()
            .limit(MAX_DESCRIBED_MEMBERS)
            .map(Member::toString)
            .collect(Collectors.joining(" -> "))
        + (otherCount == 0 ? "" : " -> " + otherCount + " more members")
        + " -> "
        + members.get(0).txnId();
  }
}
