package io.probekv.core.auth;

import io.probekv.protocol.KeyView;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.control.WriteMode;
import io.probekv.protocol.feed.FeedRequest;
import org.jspecify.annotations.Nullable;

/** Keeps a user that is no admin from the store's own keys and from other users' leases. */
final class SharedStateChecks {
  private static final String RESERVED_KEY_DENIAL =
      "permission denied: only an admin without key patterns may write a key that starts with "
          + WriteMode.RESTORE_MARKER_PREFIX;

  private final String user;
  private final WriteCursor cursor = new WriteCursor();

  SharedStateChecks(String user) {
    this.user = user;
  }

  /** Returns null if the user may send {@code request}, and otherwise the error message. */
  @Nullable String checkRequest(Request request) {
    boolean hasReservedKey = false;
    if (request instanceof TxnRequest.Commit commit) {
      // A cursor releases a large list only at its end.
      for (cursor.reset(commit.writes()); cursor.next(); ) {
        hasReservedKey |= isReserved(cursor);
      }
    } else if (request instanceof TxnRequest.Execute execute) {
      hasReservedKey = isReserved(execute.idempotencyKey());
      for (int i = 0; i < execute.operations().size(); i++) {
        hasReservedKey |=
            execute.operations().get(i) instanceof Write write && isReserved(write.key());
      }
    } else if (request instanceof ClusterRequest.Feed feed
        && feed.request() instanceof FeedRequest.SetLease lease
        && lease.isLong()) {
      return "permission denied: a user with key patterns cannot take the lease of a standby";
    }
    return hasReservedKey ? RESERVED_KEY_DENIAL : null;
  }

  private static boolean isReserved(KeyView key) {
    return key.hasPrefix(WriteMode.RESTORE_MARKER_PREFIX);
  }

  /** Names the user in a change of a lease, and keeps its reads from shortening any lease. */
  Request restrictRequest(Request request) {
    if (request instanceof ClusterRequest.StreamFeed stream) {
      return new ClusterRequest.StreamFeed(
          stream.reads().stream()
              .map(
                  shard ->
                      new ClusterRequest.StreamFeed.ShardRead(
                          shard.firstSlot(), shard.read().withoutSavedTimestamp()))
              .toList());
    }
    if (!(request instanceof ClusterRequest.Feed feed)) {
      return request;
    }
    if (feed.request() instanceof FeedRequest.SetLease lease) {
      long userId = UserKeyFilter.computeDigest(user) | 1;
      return new ClusterRequest.Feed(
          feed.firstSlot(),
          new FeedRequest.SetLease(lease.leaseId(), lease.isHeld(), false, userId));
    }
    return feed.request() instanceof FeedRequest.Read read
        ? new ClusterRequest.Feed(feed.firstSlot(), read.withoutSavedTimestamp())
        : request;
  }
}
