package io.probekv.protocol.cluster;

import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.zip.CRC32C;

/** Formats and identifies the values of {@link ReplicaStatus#possibleLoss}. */
public final class PossibleLosses {
  private static final String GROWN_PREFIX = "a newer copy is no longer available; ";
  private static final String EXTENT_PREFIX = ", so any commit after ";

  private PossibleLosses() {}

  /** Describes the loss of what followed {@code lastCommit}. */
  public static String formatLoss(String cause, String lastCommit, boolean hasGrown) {
    return (hasGrown ? GROWN_PREFIX : "") + cause + EXTENT_PREFIX + lastCommit + " is missing";
  }

  /** Returns whether the replica has reported a smaller loss before {@code possibleLoss}. */
  public static boolean hasGrown(String possibleLoss) {
    return possibleLoss.startsWith(GROWN_PREFIX);
  }

  /**
   * Returns a checksum of the missing commits. It omits the cause, on which replicas may differ.
   */
  public static String computeLossId(int groupId, String possibleLoss) {
    String extent = possibleLoss.substring(Math.max(0, possibleLoss.indexOf(EXTENT_PREFIX)));
    CRC32C checksum = new CRC32C();
    checksum.update((groupId + extent).getBytes(StandardCharsets.UTF_8));
    return HexFormat.of().toHexDigits((int) checksum.getValue());
  }
}
