package io.probekv.resp.command;

import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.peer.TokenMessage;
import io.probekv.protocol.snapshot.SnapshotReference;
import io.probekv.resp.codec.ArgumentReader;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The arguments of {@code TXN.BEGIN}.
 *
 * @param digest identifies the request in the idempotency record, or is empty
 * @param firstRead may have no keys
 */
public record BeginOptions(
    TxnOptions attemptOptions,
    @Nullable Key idempotencyKey,
    RecordLifetime lifetime,
    byte[] digest,
    TokenMessage.Read firstRead) {
  /** Returns whether the command itself takes locks. */
  public boolean takesLocks() {
    return idempotencyKey != null || !(attemptOptions.readOnly() || firstRead.keys().isEmpty());
  }

  /**
   * Returns the options that an open transaction retains. No budget is charged for the omitted
   * keys.
   */
  public BeginOptions withoutFirstRead() {
    return new BeginOptions(
        attemptOptions, idempotencyKey, lifetime, digest, new TokenMessage.Read(false, List.of()));
  }

  /** The attempt has {@code newAge}, unless it is read-only or inherits an age. */
  static BeginOptions parseOptions(ArgumentReader arguments, long newAge, String defaultLabel) {
    boolean readOnly = false;
    Key idempotencyKey = null;
    SnapshotReference snapshot = null;
    String label = defaultLabel;
    String traceId = "";
    long inheritedAge = 0;
    int lockTimeoutMs = 0;
    int timeoutMs = 0;
    RecordLifetime lifetime = RecordLifetime.FOREVER;
    byte[] digest = IdempotencyRecord.NO_DIGEST;
    TokenMessage.Read firstRead = new TokenMessage.Read(false, List.of());
    while (arguments.hasNext()) {
      String option = arguments.readKeyword("option");
      switch (option) {
        case "READONLY" -> readOnly = true;
        case "SNAPSHOT" -> snapshot = new SnapshotReference(arguments.readText("snapshot name"), 0);
        case "IDEMPOTENCY" -> idempotencyKey = arguments.readKey();
        case "EX", "PX", "EXAT", "PXAT" -> lifetime = lifetime.parseOption(option, arguments);
        case "DIGEST" -> digest = arguments.readDigest();
        case "LABEL" -> label = arguments.readText("label");
        case "TRACE" -> traceId = arguments.readText("trace id");
        case "LOCKTIMEOUT" -> lockTimeoutMs = arguments.readPositiveInt(option);
        case "TIMEOUT" -> timeoutMs = arguments.readPositiveInt(option);
        case "RETRY" -> inheritedAge = arguments.readToken().age();
        case "GET", "GETFORUPDATE" ->
            firstRead = new TokenMessage.Read(!option.equals("GET"), arguments.readKeys());
        default -> throw arguments.createUnexpectedArgumentError();
      }
    }
    if (idempotencyKey == null && (!lifetime.equals(RecordLifetime.FOREVER) || digest.length > 0)) {
      throw arguments.createError("EX, PX, EXAT, PXAT and DIGEST need IDEMPOTENCY");
    }
    if (idempotencyKey != null && readOnly) {
      throw arguments.createError(
          "IDEMPOTENCY writes a record, so it cannot be combined with READONLY");
    }
    if (snapshot != null && !readOnly) {
      throw arguments.createError("SNAPSHOT needs READONLY");
    }
    long age = readOnly ? 0 : inheritedAge > 0 ? inheritedAge : newAge;
    return new BeginOptions(
        new TxnOptions(
                readOnly,
                age,
                lockTimeoutMs,
                label,
                idempotencyKey != null,
                false,
                timeoutMs,
                lifetime.expiryTimestamp(),
                traceId)
            .withSnapshot(snapshot),
        idempotencyKey,
        lifetime,
        digest,
        firstRead);
  }
}
