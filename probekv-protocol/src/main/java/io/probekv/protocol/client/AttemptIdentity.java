package io.probekv.protocol.client;

import io.probekv.protocol.TxnId;
import io.probekv.protocol.wire.Fixed;

/** What a {@link TxnRequest.TryLock} needs to lock keys for an attempt on another server. */
public record AttemptIdentity(TxnId txnId, @Fixed long age) {}
