package io.probekv.sim.load;

import io.probekv.bench.history.Attempt;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.ShardMessage;
import io.probekv.sim.Envelope;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * A network filter that records the timestamps of locking transactions without writes. No reply has
 * them, and a request for one would change the seed's schedule.
 */
final class ReadTimestamps implements Predicate<Envelope> {
  private final Map<String, TxnId> txnIdsByLabel = new HashMap<>();
  private final Map<TxnId, Long> timestampsByTxnId = new HashMap<>();

  @Override
  public boolean test(Envelope envelope) {
    if (envelope.message() instanceof ShardMessage.Acquire acquire) {
      txnIdsByLabel.put(acquire.options().label(), acquire.txnId());
    } else if (envelope.message() instanceof ShardMessage.ConfirmLocks confirmation) {
      timestampsByTxnId.put(confirmation.txnId(), confirmation.timestamp());
    }
    return true;
  }

  long getTimestamp(Attempt attempt) {
    return Objects.requireNonNull(
        timestampsByTxnId.get(txnIdsByLabel.get(attempt.getLabel())),
        () -> attempt + " confirmed no locks");
  }
}
