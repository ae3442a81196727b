package io.probekv.core.auth;

import io.probekv.protocol.KeyView;
import io.probekv.protocol.ReadScope;
import io.probekv.protocol.control.WriteMode;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;

/** The keys that a user's scans and change feed have. Immutable. */
public final class UserKeyFilter {
  private final KeyPatterns patterns;
  private final long id;

  public UserKeyFilter(KeyPatterns patterns) {
    this.patterns = patterns;
    id = patterns.isLimited() ? computeDigest(patterns.toString()) | 1 : ReadScope.NO_KEY_FILTER;
  }

  /** Backups, cursors and leases store the result, so it must never change. */
  static long computeDigest(String text) {
    try {
      return ByteBuffer.wrap(
              MessageDigest.getInstance("SHA-256").digest(text.getBytes(StandardCharsets.UTF_8)))
          .getLong();
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }

  /** Returns the {@link ReadScope#keyFilterId}. */
  public long getId() {
    return id;
  }

  /** A restore's marker is about every key, so all users see it. */
  public boolean selectsKey(KeyView key) {
    return patterns.allows(key) || key.hasPrefix(WriteMode.RESTORE_MARKER_PREFIX);
  }
}
