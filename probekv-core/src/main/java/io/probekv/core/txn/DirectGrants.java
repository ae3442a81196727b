package io.probekv.core.txn;

import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.lifecycle.Transaction;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.DirectGrant;
import io.probekv.protocol.client.Reply;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Takes over the locks that a client has obtained directly from shard leaders. */
final class DirectGrants {
  private DirectGrants() {}

  /**
   * Makes direct {@code grants} locks of {@code transaction}. Returns why it must abort, or null.
   */
  static Reply.@Nullable Failure adoptGrants(Transaction transaction, List<DirectGrant> grants) {
    CoordinatorContext context = transaction.getContext();
    Reply.Failure failure = null;
    for (int i = 0; i < grants.size(); i++) {
      DirectGrant grant = grants.get(i);
      String problem = checkGrant(transaction, grant);
      if (problem != null) {
        return transaction.createFailure(ErrorCode.ERR, problem);
      }
      if (context.router().getLeader(grant.shardId()) == 0) {
        return transaction.createFailure(
            ErrorCode.UNAVAILABLE, "shard " + grant.shardId() + " is not in the coordinator's map");
      }
      transaction
          .getLocks()
          .recordDirectGrant(grant, transaction.getAge() > context.clock().getLatestTimestamp());
      // Load control takes a call's wait id for the number of lock steps before it.
      transaction.allocateWaitId();
      Reply.Failure loss = transaction.recordLockToken(grant.shardId(), grant.getLockToken());
      failure = loss == null ? failure : loss;
    }
    return failure;
  }

  private static @Nullable String checkGrant(Transaction transaction, DirectGrant grant) {
    if (transaction.getOptions().readOnly() || transaction.getLocks().getTokens().isEmpty()) {
      return "a direct grant needs an earlier lock of its transaction";
    }
    if (grant.getLockToken() <= 0 || grant.shardId() <= 0 || grant.keys().isEmpty()) {
      return "a direct grant needs a shard, a lock token and a key";
    }
    return transaction.getLocks().addKeys(grant.keys());
  }
}
