package io.probekv.core.loss;

import static java.util.Objects.requireNonNull;

import io.probekv.core.replication.LossEpochs;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.Inventory;
import io.probekv.protocol.cluster.Inventory.Activity;
import io.probekv.protocol.cluster.Inventory.Content;
import io.probekv.protocol.cluster.Resumption;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.cluster.ShardInfo;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides from the {@link Inventory} of each answering server which groups have lost a quorum of
 * disks, and how they resume. It is a pure function of its arguments, in any order.
 *
 * <p>A group's members must answer. Any other server may be down: its replicas of the resumed
 * groups are quarantined when it returns.
 */
public final class LossPlanner {
  private record Copy(int serverId, Inventory.Replica replica) {
    boolean has(Content content) {
      return replica.content() == content;
    }

    boolean coversSlot(int slot) {
      return !has(Content.NONE) && replica.firstSlot() <= slot && slot < replica.endSlot();
    }
  }

  /** Any log is preferred to a retained copy, and the lowest server id breaks a tie. */
  private static final Comparator<Copy> COPY_ORDER =
      Comparator.comparing((Copy copy) -> copy.replica().content())
          .thenComparingLong(copy -> copy.replica().retainedTimestamp())
          .thenComparingLong(copy -> copy.replica().lastTerm())
          .thenComparingLong(copy -> copy.replica().lastIndex())
          .thenComparingInt(copy -> -copy.serverId());

  private final Map<Integer, Inventory> inventoriesByServer = new TreeMap<>();
  private final Map<Integer, List<Copy>> copiesByGroup = new TreeMap<>();
  private final ClusterMap map;

  /** Those of all servers. The map lacks some if {@link #hasIndependentEpochs} holds. */
  private final List<ClusterEpoch> epochs;

  /**
   * Ignores the inventories from before the newest epoch. Throws {@link IllegalArgumentException}
   * if two servers have resumed the same keys independently.
   */
  public LossPlanner(ClusterMap knownMap, Collection<Inventory> inventories) {
    Map<List<ClusterEpoch>, List<Integer>> serverIdsByHistory = new LinkedHashMap<>();
    serverIdsByHistory.put(knownMap.epochs(), new ArrayList<>());
    ClusterMap merged = knownMap;
    for (Inventory inventory : inventories) {
      merged = merged.mergeEpochs(inventory.epochs());
      serverIdsByHistory
          .computeIfAbsent(inventory.epochs(), history -> new ArrayList<>())
          .add(inventory.serverId());
    }
    epochs = EpochHistories.joinHistories(serverIdsByHistory);
    for (Inventory inventory : inventories) {
      if (ClusterEpoch.getLastId(inventory.epochs()) == merged.getEpochId()) {
        inventoriesByServer.put(inventory.serverId(), inventory);
      }
    }
    for (Inventory inventory : inventoriesByServer.values()) {
      for (Inventory.Replica replica : inventory.replicas()) {
        copiesByGroup
            .computeIfAbsent(replica.groupId(), id -> new ArrayList<>())
            .add(new Copy(inventory.serverId(), replica));
      }
    }
    map =
        merged.mergeGroups(
            streamCopies()
                .map(copy -> copy.replica().mapEntry())
                .filter(Objects::nonNull)
                .toList());
  }

  public ClusterMap getMap() {
    return map;
  }

  /** Returns the servers whose inventories count, in the order of their ids. */
  public List<Integer> listAnsweringServers() {
    return List.copyOf(inventoriesByServer.keySet());
  }

  /**
   * Returns whether servers have resumed different groups without each other. They exchange no
   * messages until a plan without losses has started an epoch that follows all of theirs.
   */
  public boolean hasIndependentEpochs() {
    return epochs.size() > map.epochs().size();
  }

  /** Returns the losses that can be accepted now, in the order of the map. */
  public List<Loss> listLosses() {
    return hasIndependentEpochs()
        ? List.of()
        : Stream.concat(map.listGroups().stream(), streamUnknownChildren())
            .map(this::findLoss)
            .filter(Objects::nonNull)
            .toList();
  }

  /**
   * A copy that follows a split resumes without the child's slots. If the map lacks that child,
   * this gives them a substitute on the parent's servers.
   */
  private Stream<ShardInfo> streamUnknownChildren() {
    return map.epochs().stream()
        .flatMap(epoch -> epoch.groups().stream())
        .map(ShardInfo::endSlot)
        .filter(slot -> slot < Key.SLOT_COUNT && map.findShard(slot).firstSlot() < slot)
        .collect(
            Collectors.toMap(
                slot -> map.findShard(slot).id(), slot -> slot, Math::min, TreeMap::new))
        .values()
        .stream()
        .map(
            slot -> {
              ShardInfo parent = map.findShard(slot);
              return new ShardInfo(
                  ClusterMap.FIRST_SUBSTITUTE_SHARD_ID + slot,
                  slot,
                  parent.endSlot(),
                  parent.replicas(),
                  parent.leaderHint());
            });
  }

  /** Explains why groups that have lost disks are not among {@link #listLosses}. */
  public List<String> listBlockingCauses() {
    List<String> blockingCauses = new ArrayList<>();
    for (ShardInfo group : map.listGroups()) {
      if (!hasCopy(group, replica -> replica.activity() == Activity.DISK_LOST)
          || hasCopy(group, replica -> replica.activity() == Activity.LEADING)) {
        continue;
      }
      if (!listAwaitedServers(group).isEmpty()) {
        blockingCauses.add(
            "A loss of shard %d is listed only while servers %s answer, even on empty directories."
                .formatted(group.id(), listAwaitedServers(group)));
      } else if (isCopyChanging(group)) {
        blockingCauses.add(
            "A server is still writing its copy of shard %d; list the losses again later."
                .formatted(group.id()));
      } else if (isAwaitingParent(group, findBestCopy(group))) {
        blockingCauses.add(
            "The keys of shard %d are in a shard that missed the split, which must resume first."
                .formatted(group.id()));
      }
    }
    return blockingCauses;
  }

  /** Returns the members of {@code group} that must answer before its loss is listed. */
  private List<Integer> listAwaitedServers(ShardInfo group) {
    Set<Integer> serverIds = new TreeSet<>(group.listMembers());
    Copy best = findBestCopy(group);
    if (best != null) {
      // A server that has left the cluster had first left the group.
      best.replica().memberIds().stream()
          .filter(id -> map.findServer(id) != null)
          .forEach(serverIds::add);
    }
    serverIds.removeAll(inventoriesByServer.keySet());
    return List.copyOf(serverIds);
  }

  private @Nullable Loss findLoss(ShardInfo group) {
    if (!isStopped(group)) {
      return null;
    }
    Copy best = findBestCopy(group);
    List<Integer> lostIds = listLostQuorum(group);
    boolean hasMemberLog =
        listCopies(group).stream()
            .anyMatch(copy -> copy.has(Content.LOG) && group.hasMember(copy.serverId()));
    if (hasMemberLog ? lostIds.isEmpty() : isAwaitingParent(group, best)) {
      return null;
    }
    if (best == null) {
      ShardInfo resumed = assignVoters(group, group.endSlot());
      return new Loss(
          List.of(resumed),
          resumed.replicas().get(0),
          true,
          "no server has a copy",
          "all of its data is missing and it can only resume empty");
    }
    String cause =
        hasMemberLog
            ? "servers " + lostIds + " have lost their disks"
            : "the only copy is an outdated one on server " + best.serverId();
    return new Loss(
        listResumedGroups(group, best),
        best.serverId(),
        false,
        cause,
        "any commit after " + describeLastCommit(best.replica()) + " is missing");
  }

  /** Returns whether all members have answered, and nothing shows that the group is changing. */
  private boolean isStopped(ShardInfo group) {
    return !hasCopy(group, copy -> copy.activity() == Activity.LEADING)
        && !isCopyChanging(group)
        && listAwaitedServers(group).isEmpty()
        && !isResuming(group)
        // A server has not yet added its new child to its map.
        && streamCopies()
            .noneMatch(
                copy ->
                    copy.has(Content.LOG)
                        && group.firstSlot() < copy.replica().firstSlot()
                        && copy.replica().firstSlot() < group.endSlot());
  }

  private boolean isCopyChanging(ShardInfo group) {
    return hasCopy(group, copy -> copy.content() == Content.RETAINING)
        || copiesByGroup.getOrDefault(Inventory.UNKNOWN_SHARD_ID, List.of()).stream()
            .map(Copy::replica)
            .anyMatch(
                keys -> keys.firstSlot() < group.endSlot() && group.firstSlot() < keys.endSlot());
  }

  private boolean isResuming(ShardInfo group) {
    return hasCopy(group, replica -> replica.activity() == Activity.RESUMING_SOURCE)
        && 2 * group.replicas().stream().filter(id -> hasLostDisk(group, id)).count()
            <= group.replicas().size();
  }

  /** Returns whether another group's replica must first fork the keys, or retain them. */
  private boolean isAwaitingParent(ShardInfo group, @Nullable Copy best) {
    return (best == null || !best.has(Content.LOG))
        && group.id() != ClusterMap.PLACEMENT_GROUP_ID
        && streamCopies()
            .anyMatch(
                copy ->
                    copy.replica().groupId() != group.id() && copy.coversSlot(group.firstSlot()));
  }

  /** A recovery's finding can be a second old, so it counts only if the inventories confirm it. */
  private List<Integer> listLostQuorum(ShardInfo group) {
    return listCopies(group).stream()
        .map(copy -> copy.replica().lostQuorumIds())
        .filter(serverIds -> serverIds.stream().allMatch(id -> hasLostDisk(group, id)))
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  private boolean hasLostDisk(ShardInfo group, int serverId) {
    return listCopies(group).stream()
        .filter(copy -> copy.serverId() == serverId)
        .allMatch(copy -> copy.replica().activity() == Activity.DISK_LOST);
  }

  private @Nullable Copy findBestCopy(ShardInfo group) {
    return listCopies(group).stream()
        .filter(copy -> !copy.has(Content.NONE))
        .max(COPY_ORDER)
        .orElse(null);
  }

  /**
   * Adds the children whose splits {@code source} has missed, unless they or a later ancestor have
   * a copy. So no child gets two sources.
   */
  private List<ShardInfo> listResumedGroups(ShardInfo group, Copy source) {
    int endSlot = source.replica().endSlot();
    Stream<ShardInfo> children =
        map.shards().stream()
            .filter(
                shard ->
                    shard.firstSlot() > group.firstSlot()
                        && source.coversSlot(shard.firstSlot())
                        && findBestCopy(shard) == null
                        && !hasLaterAncestorCopy(shard, group)
                        && isStopped(shard));
    return Stream.concat(Stream.of(group), children)
        .map(resumed -> assignVoters(resumed, Math.min(resumed.endSlot(), endSlot)))
        .toList();
  }

  private boolean hasLaterAncestorCopy(ShardInfo child, ShardInfo ancestor) {
    return streamCopies()
        .anyMatch(
            copy ->
                copy.coversSlot(child.firstSlot())
                    && copy.replica().firstSlot() > ancestor.firstSlot());
  }

  /** Keeps the map's voters, and completes those of an interrupted growth, preferring new zones. */
  private ShardInfo assignVoters(ShardInfo group, int endSlot) {
    List<Integer> voters = new ArrayList<>(group.replicas());
    while (voters.size() < ClusterMap.REPLICATION_FACTOR) {
      List<String> usedZones =
          map.servers().stream()
              .filter(server -> voters.contains(server.id()))
              .map(ServerInfo::zone)
              .toList();
      ServerInfo added =
          map.servers().stream()
              .filter(server -> inventoriesByServer.containsKey(server.id()))
              .filter(server -> !voters.contains(server.id()) && !map.isRemoved(server.id()))
              .min(Comparator.comparing(server -> usedZones.contains(server.zone())))
              .orElse(null);
      if (added == null) {
        break;
      }
      voters.add(added.id());
    }
    return new ShardInfo(
        group.id(), group.firstSlot(), endSlot, voters.stream().sorted().toList(), voters.get(0));
  }

  private static String describeLastCommit(Inventory.Replica replica) {
    if (replica.content() == Content.LOG) {
      return "entry " + replica.lastIndex() + " of term " + replica.lastTerm();
    }
    return replica.groupId() == ClusterMap.PLACEMENT_GROUP_ID
        ? "map version " + replica.retainedTimestamp()
        : Instant.EPOCH.plus(replica.retainedTimestamp(), ChronoUnit.MICROS).toString();
  }

  /**
   * Returns the request that accepts {@code losses}, which are some of {@link #listLosses}. Send it
   * to {@link #listAnsweringServers} in order, so that the first decides between concurrent plans.
   */
  public ClusterRequest.StartEpoch createPlan(List<Loss> losses, long randomBits) {
    long number = findHighestEpochNumber() + 1;
    if (number > ClusterEpoch.MAX_NUMBER) {
      throw new IllegalArgumentException(
          "the cluster has used all " + ClusterEpoch.MAX_NUMBER + " epochs; restore a backup");
    }
    List<Resumption> resumptions =
        losses.stream()
            .flatMap(
                loss -> loss.groups().stream().map(group -> createResumption(loss, group, number)))
            .toList();
    ClusterEpoch epoch =
        new ClusterEpoch(
            ClusterEpoch.createId((int) number, randomBits),
            resumptions.stream().map(Resumption::group).toList(),
            map.version());
    return new ClusterRequest.StartEpoch(
        map.mergeEpochs(Stream.concat(epochs.stream(), Stream.of(epoch)).toList()), resumptions);
  }

  /** Earlier releases raised the terms of a group without starting a cluster epoch. */
  private long findHighestEpochNumber() {
    return LongStream.concat(
            LongStream.concat(
                    map.listGroups().stream().mapToLong(ShardInfo::term),
                    streamCopies().mapToLong(copy -> copy.replica().term()))
                .map(LossEpochs::getEpoch),
            LongStream.of(
                LossEpochs.decodeEpoch(map.version()),
                ClusterEpoch.getNumber(ClusterEpoch.getLastId(epochs))))
        .max()
        .orElseThrow();
  }

  private Resumption createResumption(Loss loss, ShardInfo group, long epochNumber) {
    long term = epochNumber * ClusterEpoch.TERM_COUNT;
    long index =
        1
            + listCopies(group).stream()
                .mapToLong(copy -> copy.replica().lastIndex())
                .max()
                .orElse(0);
    return new Resumption(
        new ShardInfo(
            group.id(),
            group.firstSlot(),
            group.endSlot(),
            group.replicas(),
            group.leaderHint(),
            List.of(),
            LossEpochs.encodeVersion(term, index),
            term),
        index,
        loss.sourceId(),
        loss.isEmpty(),
        Stream.concat(Stream.of(loss.sourceId()), group.replicas().stream())
            .distinct()
            .map(serverId -> requireNonNull(inventoriesByServer.get(serverId)).processId())
            .toList());
  }

  private boolean hasCopy(ShardInfo group, Predicate<Inventory.Replica> condition) {
    return listCopies(group).stream().map(Copy::replica).anyMatch(condition);
  }

  private List<Copy> listCopies(ShardInfo group) {
    return copiesByGroup.getOrDefault(group.id(), List.of());
  }

  private Stream<Copy> streamCopies() {
    return copiesByGroup.values().stream().flatMap(List::stream);
  }
}
