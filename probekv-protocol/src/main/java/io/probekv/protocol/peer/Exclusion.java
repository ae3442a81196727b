package io.probekv.protocol.peer;

import io.probekv.protocol.wire.Fixed;
import java.util.List;

/**
 * A voter's promise to take part in no quorum without the holder, until the promise is revoked at
 * the holder or at a majority of the witnesses. Only release 1.2.0 creates one. See
 * journal/decisions/exclusion-records-in-upgrade.md.
 *
 * @param excludedId the third voter, which was silent when the record was created
 * @param membershipIndex the committed membership of these three voters; no other can use the
 *     record
 * @param witnesses one ticket for each; none if the author was shutting down and had no witness
 */
public record Exclusion(
    @Fixed long id,
    int authorId,
    int holderId,
    int excludedId,
    long membershipIndex,
    List<Ticket> witnesses) {

  /**
   * A witness's state before a record existed. The witness decides on that record only while it
   * provably has every decision since.
   */
  public record Ticket(int serverId, @Fixed long continuityId, long decisionCount) {}

  /** What a witness has decided on a record. The first decision is final. */
  public enum Decision {
    NONE,
    /** The author may be free of its promise, so no recovery may rely on the record. */
    REVOKED,
    /** A recovery may rely on the record, so only the holder can revoke it. */
    CLAIMED
  }
}
