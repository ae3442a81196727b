package io.probekv.core.txn.lifecycle;

/** Who opened a session, for operators. {@code user} is empty without authentication. */
public record ClientOrigin(String user, String address) {
  public static final ClientOrigin SERVER = new ClientOrigin("", "");
}
