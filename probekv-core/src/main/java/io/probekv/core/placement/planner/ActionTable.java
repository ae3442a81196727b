package io.probekv.core.placement.planner;

import io.probekv.core.placement.PlacementSettings;
import io.probekv.core.placement.map.IndexedMap;
import io.probekv.core.runtime.Loop;
import io.probekv.protocol.cluster.ShardInfo;
import io.probekv.protocol.peer.PlacementMessage;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The replica moves and leadership transfers in progress, and the limits on starting more. */
public final class ActionTable {
  private static final Logger LOG = LoggerFactory.getLogger(ActionTable.class);
  private static final int MAX_MOVES_PER_SENDER = 2;

  /** The cluster runs at most one move for this many servers. */
  private static final int SERVERS_PER_MOVE = 8;

  private static final int MIN_CLUSTER_MOVES = 3;
  private static final long MOVE_TIMEOUT_MS = 30 * 60_000;
  private static final long TRANSFER_TIMEOUT_MS = 3_000;

  /** A returning server's share bounds the transfers to it, so they cannot oscillate. */
  private static final double RETURNING_TRANSFER_COST = 0.25;

  /** The budget of transfers holds this many seconds' worth. */
  private static final int TRANSFER_BURST_SECONDS = 4;

  /**
   * A change of the voters of the group {@code source}. {@code receiverId} needs a snapshot, or is
   * 0 if no server does.
   */
  private record Move(
      ShardInfo source, List<Integer> targetReplicas, int receiverId, long deadlineMs) {
    /**
     * Returns whether this move's own steps can lead to the members of {@code group}. Otherwise an
     * earlier directive has changed them since the plan, and this move could undo that change.
     */
    boolean canReach(ShardInfo group) {
      return targetReplicas.stream()
              .allMatch(id -> id == receiverId || group.replicas().contains(id))
          && group.replicas().stream()
              .allMatch(id -> id == receiverId || source.replicas().contains(id))
          && group.learners().stream().allMatch(id -> id == receiverId || source.hasMember(id));
    }
  }

  private record Transfer(long term, int targetServerId, long deadlineMs) {}

  private final Loop loop;
  private final ReportTable reports;
  private final PlacementSettings settings;
  private final Map<Integer, Move> moves = new TreeMap<>();
  private final Map<Integer, Transfer> transfers = new TreeMap<>();
  private final Int2LongOpenHashMap cooldownEndMsByServer = new Int2LongOpenHashMap();
  private final Int2LongOpenHashMap cooldownEndMsByGroup = new Int2LongOpenHashMap();
  private int maxMoveCount = MIN_CLUSTER_MOVES;
  private double transferBudget;
  private double maxTransferBudget;

  public ActionTable(Loop loop, ReportTable reports, PlacementSettings settings) {
    this.loop = loop;
    this.reports = reports;
    this.settings = settings;
  }

  public boolean hasAction(int groupId) {
    return moves.containsKey(groupId) || transfers.containsKey(groupId);
  }

  public boolean isReceiving(int serverId) {
    return moves.values().stream().anyMatch(move -> move.receiverId() == serverId);
  }

  boolean canStartMove(ShardInfo group) {
    return moves.size() < maxMoveCount
        && group.isFullyReplicated()
        && !hasAction(group.id())
        && reports.isCurrent(group)
        && reports.hasRunningMajority(group)
        && moves.values().stream()
                .filter(move -> move.source().leaderHint() == group.leaderHint())
                .count()
            < MAX_MOVES_PER_SENDER;
  }

  boolean canStartTransfer() {
    return transferBudget >= 1;
  }

  /** An urgent transfer may borrow from later seconds, so balancing cannot delay it. */
  boolean canStartUrgentTransfer() {
    return transferBudget >= 1 - maxTransferBudget;
  }

  void refillTransferBudget(int shardCount, long elapsedMs) {
    double transfersPerSecond =
        Math.max(1, shardCount * settings.balance().transferSharePerSecond());
    maxTransferBudget = TRANSFER_BURST_SECONDS * transfersPerSecond;
    transferBudget =
        Math.min(maxTransferBudget, transferBudget + transfersPerSecond * elapsedMs / 1000);
  }

  boolean isServerInCooldown(int serverId) {
    return loop.getMonotonicMs() < cooldownEndMsByServer.get(serverId);
  }

  boolean isGroupInCooldown(int groupId) {
    return hasAction(groupId) || loop.getMonotonicMs() < cooldownEndMsByGroup.get(groupId);
  }

  void startCooldown(int groupId, int fromServerId, int toServerId) {
    long nowMs = loop.getMonotonicMs();
    cooldownEndMsByGroup.put(groupId, nowMs + settings.balance().cooldownMs());
    cooldownEndMsByServer.put(fromServerId, nowMs + settings.balanceIntervalMs());
    cooldownEndMsByServer.put(toServerId, nowMs + settings.balanceIntervalMs());
  }

  /**
   * Starts a move. If the leader is not in {@code targetReplicas}, the last of them succeeds it.
   * {@code kind} is a metric's tag, and {@code reason} is logged.
   */
  void startMove(ShardInfo group, List<Integer> targetReplicas, String kind, String reason) {
    LOG.info(
        "Moving group {} from servers {} to {}: {}",
        group.id(),
        group.replicas(),
        targetReplicas,
        reason);
    int receiverId =
        targetReplicas.stream().filter(id -> !group.replicas().contains(id)).findFirst().orElse(0);
    moves.put(
        group.id(),
        new Move(
            group,
            List.copyOf(targetReplicas),
            receiverId,
            loop.getMonotonicMs() + MOVE_TIMEOUT_MS));
    loop.getMeters().counter("probekv.placement.moves", "reason", kind).increment();
  }

  /** Starts the move of one replica. See {@link #startMove}. */
  void startReplacement(ShardInfo group, int senderId, int receiverId, String kind, String reason) {
    List<Integer> targetReplicas = new ArrayList<>(group.replicas());
    targetReplicas.remove(Integer.valueOf(senderId));
    targetReplicas.add(receiverId);
    startMove(group, targetReplicas, kind, reason);
  }

  void startTransfer(ShardInfo group, int targetServerId, String reason) {
    LOG.info(
        "Transferring the leadership of group {} from server {} to {}: {}",
        group.id(),
        group.leaderHint(),
        targetServerId,
        reason);
    transferBudget -= reports.isReturning(targetServerId) ? RETURNING_TRANSFER_COST : 1;
    transfers.put(
        group.id(),
        new Transfer(group.term(), targetServerId, loop.getMonotonicMs() + TRANSFER_TIMEOUT_MS));
    loop.send(
        group.leaderHint(),
        new PlacementMessage.TransferLeader(group.id(), group.term(), targetServerId));
    loop.getMeters().counter("probekv.placement.leader.transfers").increment();
  }

  List<Integer> getPlannedReplicas(ShardInfo group) {
    Move move = moves.get(group.id());
    return move == null ? group.replicas() : move.targetReplicas();
  }

  int getPlannedLeader(ShardInfo group) {
    Transfer transfer = transfers.get(group.id());
    int leaderId = transfer == null ? group.leaderHint() : transfer.targetServerId();
    List<Integer> replicas = getPlannedReplicas(group);
    return replicas.contains(leaderId) ? leaderId : replicas.get(replicas.size() - 1);
  }

  /** Forgets the actions that have finished or cannot finish. */
  public void retireActions(IndexedMap map) {
    long nowMs = loop.getMonotonicMs();
    transfers
        .entrySet()
        .removeIf(
            entry ->
                nowMs >= entry.getValue().deadlineMs()
                    || getGroup(map, entry.getKey()).term() > entry.getValue().term());
    moves.entrySet().removeIf(entry -> hasEnded(entry.getValue(), getGroup(map, entry.getKey())));
    maxMoveCount = Math.max(MIN_CLUSTER_MOVES, map.getMap().servers().size() / SERVERS_PER_MOVE);
  }

  private boolean hasEnded(Move move, ShardInfo group) {
    return hasOnlyVoters(group, move.targetReplicas())
        || loop.getMonotonicMs() >= move.deadlineMs()
        || (move.receiverId() != 0 && !reports.canReceiveReplicas(move.receiverId()))
        || !move.canReach(group)
        || !reports.hasRunningMajority(group);
  }

  /** Returns whether {@code voters} are exactly the members of {@code group}. */
  static boolean hasOnlyVoters(ShardInfo group, List<Integer> voters) {
    return group.learners().isEmpty()
        && group.replicas().size() == voters.size()
        && voters.containsAll(group.replicas());
  }

  public void sendDirectives(IndexedMap map) {
    moves.forEach(
        (groupId, move) -> {
          ShardInfo group = getGroup(map, groupId);
          loop.send(
              group.leaderHint(),
              new PlacementMessage.Reconfigure(
                  groupId, group.configVersion(), move.targetReplicas()));
        });
  }

  private static ShardInfo getGroup(IndexedMap map, int groupId) {
    return Objects.requireNonNull(map.findGroup(groupId), "a group is never deleted from the map");
  }
}
