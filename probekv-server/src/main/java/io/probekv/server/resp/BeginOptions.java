package io.probekv.server.resp;

import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnOptions;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code TXN.BEGIN}. The idempotency record expires after {@code recordTtlMs}, or
 * never if that is 0.
 */
record BeginOptions(TxnOptions attemptOptions, @Nullable Key idempotencyKey, long recordTtlMs) {
  static BeginOptions parseOptions(ArgumentReader arguments, long age, String defaultLabel) {
    boolean readOnly = false;
    Key idempotencyKey = null;
    String label = defaultLabel;
    long lockTimeoutMs = 0;
    long recordTtlMs = 0;
    while (arguments.hasNext()) {
      String option = arguments.readKeyword("option");
      switch (option) {
        case "READONLY" -> readOnly = true;
        case "IDEMPOTENCY" -> idempotencyKey = arguments.readKey();
        case "EX", "PX" -> recordTtlMs = arguments.readTtlMs(option);
        case "LABEL" -> label = arguments.readText("label");
        case "LOCKTIMEOUT" -> lockTimeoutMs = arguments.readLong(option, 1, Integer.MAX_VALUE);
        default -> throw arguments.createUnexpectedArgumentError();
      }
    }
    if (idempotencyKey == null && recordTtlMs != 0) {
      throw arguments.createError("EX and PX need IDEMPOTENCY");
    }
    if (idempotencyKey != null && readOnly) {
      throw arguments.createError(
          "IDEMPOTENCY writes a record, so it cannot be combined with READONLY");
    }
    return new BeginOptions(
        new TxnOptions(readOnly, age, (int) lockTimeoutMs, label), idempotencyKey, recordTtlMs);
  }
}
