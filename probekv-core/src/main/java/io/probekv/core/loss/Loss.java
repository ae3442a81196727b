package io.probekv.core.loss;

import io.probekv.protocol.cluster.ShardInfo;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A group that resumes only if an operator accepts the loss of some commits.
 *
 * @param groups the group, followed by the children that have no copy but in its source. Each has
 *     the slots and the voters with which it resumes.
 * @param sourceId the server with the best copy
 * @param isEmpty whether no copy is left, so that the source creates a state without keys
 * @param extent describes the commits that may be missing
 */
public record Loss(
    List<ShardInfo> groups, int sourceId, boolean isEmpty, String cause, String extent) {
  public int getGroupId() {
    return groups.get(0).id();
  }

  public String formatDescription() {
    return cause + ", so " + extent;
  }

  /** Returns a checksum that changes if other commits are missing. */
  public String computeId() {
    CRC32C checksum = new CRC32C();
    checksum.update((getGroupId() + extent).getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
