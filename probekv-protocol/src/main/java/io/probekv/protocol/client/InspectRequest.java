package io.probekv.protocol.client;

import io.probekv.protocol.wire.Tag;

/** A request for a report on one server. Tags 64 to 95. */
public sealed interface InspectRequest extends Request {
  /** Asks for the health of the server's replicas. */
  @Tag(64)
  record GetStatus() implements InspectRequest {}
}
