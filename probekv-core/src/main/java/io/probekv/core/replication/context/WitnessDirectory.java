package io.probekv.core.replication.context;

import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.peer.Exclusion.Decision;
import io.probekv.protocol.peer.Exclusion.Ticket;
import io.probekv.protocol.peer.RaftMessage;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The tickets of the servers that could witness one loop's exclusion records. It polls them only
 * while a replica asks for witnesses.
 */
public final class WitnessDirectory {
  private static final int MAX_CANDIDATE_COUNT = 8;
  private static final int WITNESS_COUNT = 3;
  private static final int POLL_MS = 200;

  /** Exceeds the interval at which each of a loop's 16,384 idle replicas would get a tick. */
  private static final int DEMAND_MS = 10_000;

  private record Contact(Ticket ticket, long receivedAtMs) {}

  private final HostContext context;
  private final Map<Integer, Contact> contactsByServer = new HashMap<>();
  private List<Integer> candidateIds = List.of();
  private long pollingSinceMs;
  private long pollingUntilMs = -1;

  WitnessDirectory(HostContext context) {
    this.context = context;
  }

  public void tick() {
    if (context.getNowMs() % POLL_MS != 0 || context.getNowMs() > pollingUntilMs) {
      return;
    }
    candidateIds = listCandidates();
    contactsByServer.keySet().retainAll(candidateIds);
    for (int candidateId : candidateIds) {
      context.loop.send(
          candidateId,
          new RaftMessage.WitnessRequest(context.loop.getLoopIndex(), 0, null, Decision.NONE));
    }
  }

  /** Prefers the own zone, and then the following ids, which spreads the load evenly. */
  private List<Integer> listCandidates() {
    List<Integer> serverIds = context.cluster.listKnownServers();
    if (serverIds.size() <= ClusterMap.REPLICATION_FACTOR) {
      return List.of();
    }
    String ownZone = context.cluster.getZone(context.serverId);
    List<Integer> ownZoneIds = context.cluster.listServersInZone(ownZone);
    Comparator<Integer> ringOrder =
        (left, right) -> Integer.compareUnsigned(left - context.serverId, right - context.serverId);
    return Stream.concat(
            ownZoneIds.stream().sorted(ringOrder), serverIds.stream().sorted(ringOrder))
        .filter(serverId -> serverId != context.serverId)
        .distinct()
        .limit(MAX_CANDIDATE_COUNT)
        .toList();
  }

  public void recordTicket(Ticket ticket) {
    contactsByServer.put(ticket.serverId(), new Contact(ticket, context.getNowMs()));
  }

  /** Polls the candidates for the next {@link #DEMAND_MS}. */
  public void startPolling() {
    if (context.getNowMs() > pollingUntilMs) {
      pollingSinceMs = context.getNowMs();
    }
    pollingUntilMs = context.getNowMs() + DEMAND_MS;
  }

  /** Returns whether the candidates have had the time to answer. */
  public boolean isComplete() {
    return context.getNowMs() - pollingSinceMs > Timeouts.UNRESPONSIVE_MS;
  }

  /**
   * Returns the tickets of three responsive servers other than {@code voterIds}, or else of one, or
   * none. The author can revoke at their majority while the zone of {@code holderId} is down.
   */
  public List<Ticket> selectWitnesses(List<Integer> voterIds, int holderId) {
    startPolling();
    String holderZone = context.cluster.getZone(holderId);
    boolean isHolderRemote = !holderZone.equals(context.cluster.getZone(context.serverId));
    List<Ticket> tickets = new ArrayList<>();
    List<Ticket> holderZoneTickets = new ArrayList<>();
    for (int candidateId : candidateIds) {
      Contact contact = contactsByServer.get(candidateId);
      if (contact != null
          && context.getNowMs() - contact.receivedAtMs() <= Timeouts.UNRESPONSIVE_MS
          && !voterIds.contains(candidateId)) {
        boolean sharesZone =
            isHolderRemote && holderZone.equals(context.cluster.getZone(candidateId));
        (sharesZone ? holderZoneTickets : tickets).add(contact.ticket());
      }
    }
    if (tickets.size() == WITNESS_COUNT - 1) {
      tickets.addAll(holderZoneTickets);
    }
    return tickets.stream().limit(tickets.size() >= WITNESS_COUNT ? WITNESS_COUNT : 1).toList();
  }
}
