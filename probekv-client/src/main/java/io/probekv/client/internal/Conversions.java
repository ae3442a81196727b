package io.probekv.client.internal;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvException;
import io.probekv.protocol.client.Reply;
import io.probekv.transport.ConnectionOptions;

/** Converts the types of the public API to those of the protocol and the transport. */
public final class Conversions {
  private Conversions() {}

  public static ConnectionOptions toConnectionOptions(ClientOptions options) {
    return new ConnectionOptions(
        options.failoverTimeout(),
        options.connectionTimeout(),
        options.sslContext(),
        options.clusterId());
  }

  public static Reply.Failure toFailure(ProbeKvException error) {
    return new Reply.Failure(
        error.getCode(),
        error.getDetail(),
        error.getAge(),
        error.getCycle(),
        (int) error.getRetryAfter().toMillis(),
        error.getReason().getId(),
        error.getOwnCode() == error.getCode() ? null : error.getOwnCode());
  }

  public static ProbeKvException toException(Reply.Failure failure) {
    return new ProbeKvException(
        failure.code(),
        failure.getReason(),
        failure.message(),
        failure.age(),
        failure.cycle(),
        failure.retryAfterMs());
  }
}
