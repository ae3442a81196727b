package io.probekv.core.txn.lifecycle;

/**
 * Who opened a session.
 *
 * @param user empty for the server itself
 * @param isBatch whether its transactions yield to those of other users
 */
public record ClientOrigin(String user, String address, boolean isBatch) {
  public static final ClientOrigin SERVER = new ClientOrigin("", "", false);
}
