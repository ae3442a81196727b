package io.probekv.sim.fault;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.CoordinatorMessage;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.protocol.peer.Vote;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.sim.Envelope;
import io.probekv.sim.batch.Coverage;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;

/** Counts the rare kinds of commits that a seed completes. It does not change the run. */
final class AttemptCoverage implements Predicate<Envelope> {
  private final Coverage coverage;
  private final Map<TxnId, String> kindsByTransaction = new HashMap<>();

  AttemptCoverage(Coverage coverage) {
    this.coverage = coverage;
  }

  @Override
  public boolean test(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Prepare prepare) {
      prepare.writes().forEach(write -> recordWrite(prepare.txnId(), write));
    } else if (envelope.message() instanceof ShardMessage.Acquire acquire
        && acquire.reservedAdd() != null) {
      kindsByTransaction.put(acquire.txnId(), "after a reservation");
    } else if (envelope.message() instanceof ShardMessage.Decide decide
        && decide.commitTimestamp() != ShardMessage.ABORTED) {
      countCommit(decide.txnId());
    } else if (envelope.message() instanceof CoordinatorMessage.Voted voted) {
      if (voted.vote() instanceof Vote.Committed) {
        countCommit(voted.txnId());
      } else if (voted.vote() instanceof Vote.Withdrawn withdrawn) {
        recordWithdrawal(voted.txnId(), withdrawn);
      }
    }
    return true;
  }

  private void recordWrite(TxnId txnId, Write write) {
    Write.AddStripes addition = write.asAddStripes();
    if (addition != null && !addition.isMove()) {
      kindsByTransaction.put(txnId, "that add stripes");
    } else if (addition != null) {
      kindsByTransaction.put(txnId, "that move credits to a base value");
    } else if (write.key().isStripe()
        && (write instanceof Write.Delete
            || (write instanceof Write.Put put
                && StripeValue.decodeValue(put.value()).isClosed()))) {
      kindsByTransaction.put(txnId, "that remove stripes");
    }
  }

  private void recordWithdrawal(TxnId txnId, Vote.Withdrawn vote) {
    if (vote.blockedKey() != null) {
      kindsByTransaction.putIfAbsent(txnId, "after a blocked attempt");
    } else if (!vote.refusedKeys().isEmpty()) {
      kindsByTransaction.putIfAbsent(txnId, "after a refused write to a striped counter");
    }
  }

  private void countCommit(TxnId txnId) {
    String kind = kindsByTransaction.remove(txnId);
    if (kind != null) {
      coverage.addCount("commits " + kind, 1);
    }
  }
}
