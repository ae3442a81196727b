package io.probekv.core.replication;

/** The replication layer's intervals. Safety depends on none of them. */
final class Timeouts {
  static final int TICK_MS = 25;

  /**
   * A multiple of the tick. All groups of a loop send heartbeats in the same tick, so they share
   * frames.
   */
  static final int HEARTBEAT_MS = 100;

  /**
   * A replica that heard its leader this recently refuses pre-votes. Below the election timeout.
   */
  static final int LEADER_CONTACT_MS = 300;

  /** The shortest election timeout. Twice the measured round trip and a random part are added. */
  static final int ELECTION_MS = 450;

  static final int ELECTION_JITTER_MS = 150;

  /** Caps one round-trip sample, so that a pause cannot inflate the election timeout for long. */
  static final int MAX_ROUND_TRIP_MS = 500;

  /**
   * A peer silent for this long gets only heartbeats. A leader with no responsive quorum steps
   * down.
   */
  static final int UNRESPONSIVE_MS = 1000;

  /** A replica whose fsync takes this long hands over its leadership. */
  static final int STALLED_SYNC_MS = 1000;

  /** A leader resumes if its transfer has not ended by then. */
  static final int TRANSFER_MS = 600;

  static final int TRANSFER_RETRY_MS = 3000;

  /**
   * A follower applies entries at most this often, because consecutive entries then find their code
   * and hot keys in the CPU's cache. Below the tick, which applies the rest. See
   * journal/payment-cost.md.
   */
  static final int FOLLOWER_APPLY_MS = 8;

  static final int CHECKPOINT_MS = 1000;

  private Timeouts() {}
}
