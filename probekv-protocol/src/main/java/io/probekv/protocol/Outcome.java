package io.probekv.protocol;

/** What an {@link IdempotencyRecord} says about its request. */
public enum Outcome {
  COMMITTED,
  /** A condition was false or an add could not apply, so only the record was written. */
  DECLINED
}
