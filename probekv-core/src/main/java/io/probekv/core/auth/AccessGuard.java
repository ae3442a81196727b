package io.probekv.core.auth;

import io.probekv.protocol.Utf8;
import io.probekv.protocol.client.Request;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Decides what one authenticated connection may do, for both client protocols. Not thread-safe. */
public final class AccessGuard {
  private static final char PATTERNS_SEPARATOR = '\0';

  private final Grant grant;
  private final String address;
  private final @Nullable KeyChecks keyChecks;
  private final String principal;

  public AccessGuard(Grant grant, String address) {
    this.grant = grant;
    this.address = address;
    keyChecks = grant.keys().isLimited() ? new KeyChecks(grant.keys()) : null;
    CRC32C checksum = new CRC32C();
    checksum.update(Utf8.encodeText(grant.keys().toString()));
    principal =
        keyChecks == null ? grant.user() : grant.user() + PATTERNS_SEPARATOR + checksum.getValue();
  }

  public Grant getGrant() {
    return grant;
  }

  public String getAddress() {
    return address;
  }

  /** Returns a name of the user that changes with its key patterns. */
  public String getPrincipal() {
    return principal;
  }

  /** Returns whether two results of {@link #getPrincipal} name one user. */
  public static boolean isSameUser(String principal, String otherPrincipal) {
    return principal.equals(otherPrincipal)
        || parseUser(principal).equals(parseUser(otherPrincipal));
  }

  private static String parseUser(String principal) {
    int index = principal.indexOf(PATTERNS_SEPARATOR);
    return index < 0 ? principal : principal.substring(0, index);
  }

  /** Returns null if the connection may send {@code request}, and otherwise the error message. */
  public @Nullable String checkRequest(Request request) {
    String denial = grant.role().checkRequest(request);
    return denial == null && keyChecks != null ? keyChecks.checkRequest(request) : denial;
  }

  /** Returns the filter of one session's replies, or null if the user may see every key. */
  public @Nullable ReplyFilter createReplyFilter(ReplyFilter.ScanSender scanSender) {
    return keyChecks == null ? null : new ReplyFilter(grant, scanSender);
  }
}
