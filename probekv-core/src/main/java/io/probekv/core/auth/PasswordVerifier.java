package io.probekv.core.auth;

import org.jspecify.annotations.Nullable;

/** Maps a user's password to a role. */
public interface PasswordVerifier {
  /** Without TLS, every user has every permission. */
  PasswordVerifier ACCEPT_ALL = (user, password) -> new Grant(user, Role.SERVER, "");

  /** Returns the grant of {@code user}, or null if {@code password} is wrong. */
  @Nullable Grant authenticate(String user, byte[] password);

  /** Reports that the client at {@code address} has failed to authenticate as {@code user}. */
  default void recordFailure(String user, String address) {}

  default AuditLog getAuditLog() {
    return AuditLog.NONE;
  }
}
