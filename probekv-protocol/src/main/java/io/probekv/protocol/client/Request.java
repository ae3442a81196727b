package io.probekv.protocol.client;

import io.probekv.protocol.wire.Codec;

/** A message from a client to a server. Each gets exactly one final {@link Reply}, in any order. */
public sealed interface Request permits TxnRequest, ClusterRequest, InspectRequest {
  Codec<Request> CODEC = Codec.of(Request.class);
}
