package io.probekv.protocol.cluster;

import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Since;
import java.util.HexFormat;
import java.util.List;

/**
 * The period that one {@code accept-loss} starts. Servers of different epochs exchange nothing but
 * their maps. A cluster starts in epoch 0, whose id is 0.
 *
 * @param id the epoch's number in the high 16 bits, and 48 random bits
 * @param groups the resumed groups, in the epoch's first term. Any log from an earlier term whose
 *     first slot is in their ranges is lost.
 * @param mapVersion the newest version of the servers' maps when the loss was accepted, or 0 before
 *     cluster version 4
 */
public record ClusterEpoch(
    @Fixed long id,
    List<ShardInfo> groups,
    @Since(value = ClusterVersions.FOURTH, ignorable = true) long mapVersion) {
  /** The terms of one epoch. A resumed group continues in the first of them. */
  public static final long TERM_COUNT = 1_000_000;

  public static final int MAX_NUMBER = Short.MAX_VALUE;

  private static final int RANDOM_BIT_COUNT = 48;

  public static long createId(int number, long randomBits) {
    return (long) number << RANDOM_BIT_COUNT | (randomBits & ((1L << RANDOM_BIT_COUNT) - 1));
  }

  public static int getNumber(long id) {
    return (int) (id >>> RANDOM_BIT_COUNT);
  }

  public static String formatId(long id) {
    return getNumber(id) + "-" + HexFormat.of().toHexDigits(id).substring(4);
  }

  /** Returns the id of the last of {@code epochs}, or 0 without any. */
  public static long getLastId(List<ClusterEpoch> epochs) {
    return epochs.isEmpty() ? 0 : epochs.get(epochs.size() - 1).id();
  }

  /** Returns whether {@code history} includes the epoch {@code id}, and so all earlier ones. */
  public static boolean includesEpoch(List<ClusterEpoch> history, long id) {
    return id == 0 || history.stream().anyMatch(epoch -> epoch.id() == id);
  }

  public long getFirstTerm() {
    return getNumber(id) * TERM_COUNT;
  }

  public boolean hasResumed(int groupId, int firstSlot) {
    return groups.stream()
        .anyMatch(
            group ->
                groupId == ClusterMap.PLACEMENT_GROUP_ID
                    ? group.id() == groupId
                    : group.firstSlot() <= firstSlot && firstSlot < group.endSlot());
  }
}
