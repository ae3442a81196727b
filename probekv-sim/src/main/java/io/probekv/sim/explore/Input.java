package io.probekv.sim.explore;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.peer.DetectorMessage;
import io.probekv.protocol.peer.ProbeAttachment;
import org.jspecify.annotations.Nullable;

/** What a {@link Component} handles in one atomic step. */
sealed interface Input {
  /**
   * An input that no component sends. {@code TIMER} advances the component's clock by one refresh
   * period.
   */
  enum Signal implements Input {
    START,
    ROLLBACK,
    TIMER
  }

  /** Ends the waits of the transaction {@code transactionIndex} at a shard. */
  record LockTimeout(int transactionIndex) implements Input {}

  record Acquire(
      TxnId txnId,
      int waitId,
      Scenario.LockRequest request,
      boolean isFirst,
      @Nullable ProbeAttachment probe)
      implements Input {}

  record Granted(int waitId, boolean blocksOthers) implements Input {}

  record Rejected(int waitId) implements Input {}

  record ReleaseLocks(TxnId txnId) implements Input {}

  record Detection(int senderId, DetectorMessage message) implements Input {}
}
