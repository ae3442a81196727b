package io.probekv.core.shard.read;

import io.probekv.protocol.TxnId;

/** Identifies a call and its resent copies. */
record CallId(TxnId txnId, int waitId) {}
