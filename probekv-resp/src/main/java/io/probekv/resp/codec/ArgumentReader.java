package io.probekv.resp.codec;

import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.RequestException;
import io.probekv.protocol.Write;
import io.probekv.protocol.peer.TxnToken;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;

/**
 * Reads a command's arguments in order. A missing, surplus or invalid argument throws {@code ERR}.
 */
public final class ArgumentReader {
  private static final int MAX_QUOTED_BYTES = 64;

  private final RespCommand command;
  private int index;

  public ArgumentReader(RespCommand command) {
    RequestException.requireWithinLimit(command.violation());
    this.command = command;
  }

  public boolean hasNext() {
    return index < command.arguments().size();
  }

  public byte[] readBytes(String name) {
    if (!hasNext()) {
      throw createError("wrong number of arguments: " + name + " is missing");
    }
    return command.arguments().get(index++);
  }

  private byte[] readBytes(String name, int maxLength) {
    byte[] bytes = readBytes(name);
    if (bytes.length > maxLength) {
      throw createError(Limits.describeExcess(name + " length", bytes.length, maxLength));
    }
    return bytes;
  }

  public String readText(String name) {
    return new String(readBytes(name, Limits.MAX_LABEL_LENGTH), StandardCharsets.UTF_8);
  }

  /** Refuses an empty digest, which would match every record that has none. */
  public byte[] readDigest() {
    byte[] digest = readBytes("digest", IdempotencyRecord.MAX_DIGEST_BYTES);
    if (digest.length == 0) {
      throw createError("digest length 0 is below the minimum of 1");
    }
    return digest;
  }

  public String readKeyword(String name) {
    return readText(name).toUpperCase(Locale.ROOT);
  }

  public Key readKey() {
    return Key.wrap(readBytes("key", Limits.MAX_KEY_BYTES));
  }

  /** Reads all remaining arguments, at least one, as keys. */
  public List<Key> readKeys() {
    List<Key> keys = new ArrayList<>();
    do {
      keys.add(readKey());
    } while (hasNext());
    return keys;
  }

  public long readLong(String name) {
    return readLong(name, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  public long readLong(String name, long min, long max) {
    OptionalLong value = Decimals.parseLong(readBytes(name));
    if (value.isEmpty() || value.getAsLong() < min || value.getAsLong() > max) {
      throw createError(
          name + " " + quoteLastArgument() + " is not an integer from " + min + " to " + max);
    }
    return value.getAsLong();
  }

  public int readPositiveInt(String name) {
    return (int) readLong(name, 1, Integer.MAX_VALUE);
  }

  public TxnToken readToken() {
    TxnToken token = TxnToken.tryParse(readBytes("token"));
    if (token == null) {
      throw createError(quoteLastArgument() + " is not a token from TXN.BEGIN");
    }
    return token;
  }

  /** Reads the cursor of a scan, which is empty for the first page. */
  public byte[] readCursor() {
    String cursor = new String(readBytes("cursor"), StandardCharsets.US_ASCII);
    try {
      return HexFormat.of().parseHex(cursor.equals(RespValue.NO_CURSOR) ? "" : cursor);
    } catch (IllegalArgumentException e) {
      throw createError("cursor is neither 0 nor the cursor of an earlier page");
    }
  }

  /** Reads a key, a lifetime in the unit of {@code option}, and a value. */
  public Write.Put readExpiringPut(String option) {
    Key key = readKey();
    long ttlMs = readTtlMs(option);
    return new Write.Put(key, readBytes("value"), ttlMs);
  }

  /** Reads the argument of an {@code EX} or {@code PX} option. */
  public long readTtlMs(String option) {
    long unitMs = option.equals("EX") ? 1000 : 1;
    return unitMs * readLong(option, 1, Limits.MAX_TTL_MS / unitMs);
  }

  /**
   * Reads the trailing option {@code keyword value}, or returns {@code defaultValue} if no argument
   * remains.
   */
  public long readTrailingOption(String keyword, long defaultValue, long min, long max) {
    if (!hasNext()) {
      return defaultValue;
    }
    if (!readKeyword("option").equals(keyword)) {
      throw createUnexpectedArgumentError();
    }
    return readLong(keyword, min, max);
  }

  public void skipRemaining() {
    index = command.arguments().size();
  }

  public void requireEnd() {
    if (hasNext()) {
      throw createError(
          "wrong number of arguments: got " + command.arguments().size() + ", expected " + index);
    }
  }

  public RequestException createUnexpectedArgumentError() {
    return createError("unexpected argument " + quoteLastArgument());
  }

  public RequestException createError(String message) {
    return new RequestException(ErrorCode.ERR, message + " (command " + command.name() + ")");
  }

  private String quoteLastArgument() {
    byte[] bytes = command.arguments().get(index - 1);
    return "'"
        + new String(bytes, 0, Math.min(bytes.length, MAX_QUOTED_BYTES), StandardCharsets.UTF_8)
        + "'";
  }
}
