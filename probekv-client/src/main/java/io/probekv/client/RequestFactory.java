package io.probekv.client;

import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnRequest;
import org.jspecify.annotations.Nullable;

/** Builds a request once the handle is known. Only the first request has {@code begin}. */
interface RequestFactory {
  TxnRequest createRequest(long handle, @Nullable TxnOptions begin);
}
