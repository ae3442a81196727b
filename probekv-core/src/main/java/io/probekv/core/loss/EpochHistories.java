package io.probekv.core.loss;

import io.probekv.protocol.cluster.ClusterEpoch;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ShardInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Combines the cluster epochs of servers that may have accepted losses without each other. */
final class EpochHistories {
  private EpochHistories() {}

  /**
   * Returns each epoch of the histories once, by number. Throws {@link IllegalArgumentException} if
   * two of them have resumed the same keys independently, because each may then have acknowledged
   * commits that the other lacks.
   */
  static List<ClusterEpoch> joinHistories(
      Map<List<ClusterEpoch>, List<Integer>> serverIdsByHistory) {
    for (List<ClusterEpoch> left : serverIdsByHistory.keySet()) {
      for (List<ClusterEpoch> right : serverIdsByHistory.keySet()) {
        List<Integer> groupIds = listSharedGroups(left, right);
        if (!groupIds.isEmpty()) {
          throw new IllegalArgumentException(
              "servers %s and servers %s have each resumed shards %s without the other; restart"
                      .formatted(
                          serverIdsByHistory.get(left), serverIdsByHistory.get(right), groupIds)
                  + " those of one side on empty directories, which loses all of their replicas");
        }
      }
    }
    Set<ClusterEpoch> epochs = new TreeSet<>(Comparator.comparingLong(ClusterEpoch::id));
    serverIdsByHistory.keySet().forEach(epochs::addAll);
    return List.copyOf(epochs);
  }

  private static List<Integer> listSharedGroups(List<ClusterEpoch> left, List<ClusterEpoch> right) {
    return streamOwnGroups(left, right)
        .filter(group -> streamOwnGroups(right, left).anyMatch(other -> hasOverlap(group, other)))
        .map(ShardInfo::id)
        .distinct()
        .toList();
  }

  /** Returns the groups that the epochs of {@code history} outside {@code other} have resumed. */
  private static Stream<ShardInfo> streamOwnGroups(
      List<ClusterEpoch> history, List<ClusterEpoch> other) {
    return history.stream()
        .filter(epoch -> !ClusterEpoch.includesEpoch(other, epoch.id()))
        .flatMap(epoch -> epoch.groups().stream());
  }

  private static boolean hasOverlap(ShardInfo left, ShardInfo right) {
    return left.id() == ClusterMap.PLACEMENT_GROUP_ID
        ? right.id() == left.id()
        : left.firstSlot() < right.endSlot() && right.firstSlot() < left.endSlot();
  }
}
