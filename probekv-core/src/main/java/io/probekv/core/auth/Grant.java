package io.probekv.core.auth;

/**
 * A user's entry in {@code users.txt} at the time at which a connection authenticated.
 *
 * @param isBatch whether the user's work yields to that of other users
 */
public record Grant(
    String user, Role role, String passwordDigest, KeyPatterns keys, boolean isBatch) {
  public Grant(String user, Role role, String passwordDigest) {
    this(user, role, passwordDigest, KeyPatterns.ALL, false);
  }

  /** Parses a priority, or throws {@link IllegalArgumentException}. */
  public static boolean isBatchPriority(String label) {
    if (!label.equalsIgnoreCase("batch") && !label.equalsIgnoreCase("normal")) {
      throw new IllegalArgumentException("priority '" + label + "' is not normal or batch");
    }
    return label.equalsIgnoreCase("batch");
  }

  /** Returns whether the user has key patterns or batch priority. */
  public boolean isRestricted() {
    return keys.isLimited() || isBatch;
  }
}
