package io.probekv.protocol.client;

import io.probekv.protocol.wire.Tag;

/** A request for a report on one server. Tags 64 to 95. */
public sealed interface InspectRequest extends Request {
  /** The reply is {@link InspectReply.Status}. */
  @Tag(64)
  record GetStatus() implements InspectRequest {}

  /**
   * Asks for the {@code limit} locks with the most waiters. The reply is {@link
   * InspectReply.Locks}.
   */
  @Tag(65)
  record GetLocks(int limit) implements InspectRequest {
    public static final int MAX_LIMIT = 1000;
  }

  /** The reply is {@link InspectReply.Deadlocks}. */
  @Tag(66)
  record GetDeadlocks() implements InspectRequest {}
}
