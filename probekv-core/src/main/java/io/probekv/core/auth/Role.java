package io.probekv.core.auth;

import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.FeedRequest;
import java.util.Arrays;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What an authenticated connection may do. Each role includes the ones before it. */
public enum Role {
  /** Snapshot reads and scans. It takes no locks, so it cannot block a writer. */
  READ_ONLY,
  /** Every transaction. */
  READ_WRITE,
  /** Also membership changes, and reports, which contain keys. */
  ADMIN,
  /** Also the protocol between servers. */
  SERVER;

  /** Returns the name used in certificates and files, such as {@code read-only}. */
  public String getLabel() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  public static @Nullable Role findByLabel(String label) {
    return Arrays.stream(values())
        .filter(role -> role.getLabel().equalsIgnoreCase(label))
        .findFirst()
        .orElse(null);
  }

  /** Returns the role that a user may be given, or throws {@link IllegalArgumentException}. */
  public static Role parseUserRole(String label) {
    Role role = findByLabel(label);
    if (role == null || role == SERVER) {
      throw new IllegalArgumentException(
          "role '" + label + "' is not read-only, read-write or admin");
    }
    return role;
  }

  /** Returns null if this role may send {@code request}, and otherwise the error message. */
  public @Nullable String checkRequest(Request request) {
    return checkIncludes(getRequiredRole(request));
  }

  /** Returns null if this role includes {@code required}, and otherwise the error message. */
  public @Nullable String checkIncludes(Role required) {
    return compareTo(required) >= 0
        ? null
        : "permission denied: the request needs role "
            + required.getLabel()
            + ", but the connection has role "
            + getLabel();
  }

  private static Role getRequiredRole(Request request) {
    if (request instanceof TxnRequest.Read read) {
      return read.exclusive() ? READ_WRITE : getRoleToBegin(read.begin());
    }
    if (request instanceof TxnRequest.Commit commit) {
      return commit.writes().isEmpty() && commit.conditions().isEmpty() ? READ_ONLY : READ_WRITE;
    }
    if (request instanceof TxnRequest.Execute || request instanceof TxnRequest.TryLock) {
      return READ_WRITE;
    }
    if (request instanceof ClusterRequest.Feed feed) {
      boolean takesLongLease =
          feed.request() instanceof FeedRequest.SetLease lease && lease.isLong();
      return feed.isAdministration() || takesLongLease ? ADMIN : READ_ONLY;
    }
    if (request instanceof TxnRequest.LongScan longScan) {
      return getRequiredRole(longScan.scan());
    }
    if (request instanceof TxnRequest.Scan scan) {
      return getRoleToBegin(scan.begin());
    }
    return request instanceof TxnRequest.Get
            || request instanceof TxnRequest.Rollback
            || request instanceof TxnRequest.KeepAlive
            || request instanceof TxnRequest.Ping
            || request instanceof ClusterRequest.GetMap
            || request instanceof ClusterRequest.StreamFeed
            || request instanceof ClusterRequest.ListSnapshots
        ? READ_ONLY
        : ADMIN;
  }

  private static Role getRoleToBegin(@Nullable TxnOptions begin) {
    return begin == null || begin.readOnly() ? READ_ONLY : READ_WRITE;
  }
}
