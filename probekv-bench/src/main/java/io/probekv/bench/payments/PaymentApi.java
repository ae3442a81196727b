package io.probekv.bench.payments;

/** The client call that runs a payment. */
public enum PaymentApi {
  /** An interactive transaction that locks and writes the payment's record itself. */
  TRANSACTION,
  /**
   * One request of adds, for checkouts, transfers and refunds. Its result is the payment's record.
   */
  ONE_SHOT,
  /** {@code runIdempotent}, whose stored result is the payment's record and expires. */
  IDEMPOTENT
}
