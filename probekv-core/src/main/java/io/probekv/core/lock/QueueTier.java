package io.probekv.core.lock;

/** The part of a lock queue's order that precedes age. */
enum QueueTier {
  UPGRADE,
  /** A debit that only the outcome of the current floor batch can decide. */
  UNDECIDED_DEBIT,
  NORMAL
}
