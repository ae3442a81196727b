package io.probekv.core.auth;

import io.probekv.protocol.Key;
import io.probekv.protocol.Operation;
import io.probekv.protocol.WriteCursor;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.feed.FeedRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides the requests of a user with key patterns. A request that is not listed here is denied.
 */
final class KeyChecks {
  private final KeyPatterns keys;
  private final WriteCursor cursor = new WriteCursor();

  KeyChecks(KeyPatterns keys) {
    this.keys = keys;
  }

  /** Returns null if the user may send {@code request}, and otherwise the error message. */
  @Nullable String checkRequest(Request request) {
    Key denied;
    if (request instanceof TxnRequest.Read read) {
      denied = findDeniedKey(read.keys());
    } else if (request instanceof TxnRequest.Commit commit) {
      denied = findDeniedWrite(commit.writes());
      denied = denied != null ? denied : findDeniedOperation(commit.conditions());
    } else if (request instanceof TxnRequest.Execute execute) {
      denied =
          keys.allows(execute.idempotencyKey())
              ? findDeniedOperation(execute.operations())
              : execute.idempotencyKey();
    } else if (request instanceof TxnRequest.Get get) {
      denied = findDeniedKey(get.keys());
    } else if (request instanceof TxnRequest.TryLock tryLock) {
      denied = findDeniedKey(tryLock.keys());
    } else if (request instanceof TxnRequest.Rollback
        || revealsNoKeys(request)
        || hasFilteredReply(request)) {
      denied = null;
    } else {
      return "permission denied: a user with key patterns cannot send "
          + request.getClass().getSimpleName();
    }
    if (request instanceof TxnRequest.GrantCarrier carrier) {
      for (int i = 0; denied == null && i < carrier.grants().size(); i++) {
        denied = findDeniedKey(carrier.grants().get(i).keys());
      }
    }
    return denied == null
        ? null
        : "permission denied: key " + denied + " matches none of the user's patterns";
  }

  private static boolean revealsNoKeys(Request request) {
    return request instanceof TxnRequest.KeepAlive
        || request instanceof TxnRequest.Ping
        || request instanceof ClusterRequest.GetMap
        || request instanceof ClusterRequest.ListSnapshots
        || request instanceof InspectRequest.GetVersion;
  }

  /** Returns whether {@link ReplyFilter} removes other users' keys from the reply. */
  private static boolean hasFilteredReply(Request request) {
    return request instanceof TxnRequest.Scan
        || request instanceof TxnRequest.LongScan
        || request instanceof ClusterRequest.StreamFeed
        || (request instanceof ClusterRequest.Feed feed
            && (feed.request() instanceof FeedRequest.GetStatus
                || feed.request() instanceof FeedRequest.Read
                || feed.request() instanceof FeedRequest.SetLease))
        || request instanceof InspectRequest.GetLocks
        || request instanceof InspectRequest.GetContention
        || request instanceof InspectRequest.GetDeadlocks
        || request instanceof InspectRequest.GetSlowAttempts
        || request instanceof InspectRequest.GetLockWaits
        || request instanceof InspectRequest.GetTransactions;
  }

  private @Nullable Key findDeniedKey(List<Key> requested) {
    for (int i = 0; i < requested.size(); i++) {
      if (!keys.allows(requested.get(i))) {
        return requested.get(i);
      }
    }
    return null;
  }

  private @Nullable Key findDeniedOperation(List<? extends Operation> operations) {
    for (int i = 0; i < operations.size(); i++) {
      if (!keys.allows(operations.get(i).key())) {
        return operations.get(i).key();
      }
    }
    return null;
  }

  private @Nullable Key findDeniedWrite(WriteList writes) {
    Key denied = null;
    // A cursor releases a large list only at its end.
    for (cursor.reset(writes); cursor.next(); ) {
      denied = denied != null || keys.allows(cursor) ? denied : cursor.toKey();
    }
    return denied;
  }
}
