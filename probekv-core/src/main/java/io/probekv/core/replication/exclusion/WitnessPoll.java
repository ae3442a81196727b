package io.probekv.core.replication.exclusion;

import io.probekv.core.replication.state.ReplicaState;
import io.probekv.protocol.peer.Exclusion;
import io.probekv.protocol.peer.Exclusion.Decision;
import io.probekv.protocol.peer.Exclusion.Ticket;
import io.probekv.protocol.peer.RaftMessage;
import java.util.HashSet;
import java.util.Set;

/** Proposes one decision on one record to its witnesses, and counts those that have made it. */
final class WitnessPoll {
  private final ReplicaState state;
  private final Exclusion record;
  private final Decision proposal;
  private final Set<Integer> agreeingIds = new HashSet<>();

  WitnessPoll(ReplicaState state, Exclusion record, Decision proposal) {
    this.state = state;
    this.record = record;
    this.proposal = proposal;
  }

  void sendRequests() {
    for (Ticket ticket : record.witnesses()) {
      if (!agreeingIds.contains(ticket.serverId())) {
        state
            .context()
            .loop
            .send(
                ticket.serverId(),
                new RaftMessage.WitnessRequest(state.groupId(), record.id(), ticket, proposal));
      }
    }
  }

  void handleReply(int from, RaftMessage.WitnessReply reply) {
    if (reply.exclusionId() == record.id() && reply.decision() == proposal) {
      agreeingIds.add(from);
    }
  }

  /** Returns false for a record without witnesses. */
  boolean hasMajority() {
    return agreeingIds.size() > record.witnesses().size() / 2;
  }
}
