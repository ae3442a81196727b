package io.probekv.server.resp;

import io.probekv.client.ProbeKvException;
import io.probekv.client.WriteBuffer;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.OptionalLong;

/**
 * Reads a command's arguments in order. A missing, surplus or invalid argument throws {@code ERR}.
 */
final class ArgumentReader {
  private static final int MAX_QUOTED_BYTES = 64;

  private final RespCommand command;
  private int index;

  ArgumentReader(RespCommand command) {
    WriteBuffer.requireWithinLimit(command.violation());
    this.command = command;
  }

  boolean hasNext() {
    return index < command.arguments().size();
  }

  byte[] readBytes(String name) {
    if (!hasNext()) {
      throw createError("wrong number of arguments: " + name + " is missing");
    }
    return command.arguments().get(index++);
  }

  String readText(String name) {
    byte[] bytes = readBytes(name);
    if (bytes.length > Limits.MAX_LABEL_LENGTH) {
      throw createError(
          Limits.describeExcess(name + " length", bytes.length, Limits.MAX_LABEL_LENGTH));
    }
    return new String(bytes, StandardCharsets.UTF_8);
  }

  String readKeyword(String name) {
    return readText(name).toUpperCase(Locale.ROOT);
  }

  Key readKey() {
    byte[] bytes = readBytes("key");
    if (bytes.length > Limits.MAX_KEY_BYTES) {
      throw createError(Limits.describeExcess("key length", bytes.length, Limits.MAX_KEY_BYTES));
    }
    return Key.wrap(bytes);
  }

  /** Reads all remaining arguments, at least one, as keys. */
  List<Key> readKeys() {
    List<Key> keys = new ArrayList<>();
    do {
      keys.add(readKey());
    } while (hasNext());
    return keys;
  }

  long readLong(String name) {
    return readLong(name, Long.MIN_VALUE, Long.MAX_VALUE);
  }

  long readLong(String name, long min, long max) {
    OptionalLong value = Decimals.parseLong(readBytes(name));
    if (value.isEmpty() || value.getAsLong() < min || value.getAsLong() > max) {
      throw createError(
          name + " " + quoteLastArgument() + " is not an integer from " + min + " to " + max);
    }
    return value.getAsLong();
  }

  /** Reads the argument of an {@code EX} or {@code PX} option. */
  long readTtlMs(String option) {
    long unitMs = option.equals("EX") ? 1000 : 1;
    return unitMs * readLong(option, 1, Limits.MAX_TTL_MS / unitMs);
  }

  /**
   * Reads the trailing option {@code keyword value}, or returns {@code defaultValue} if no argument
   * remains.
   */
  long readTrailingOption(String keyword, long defaultValue, long min, long max) {
    if (!hasNext()) {
      return defaultValue;
    }
    if (!readKeyword("option").equals(keyword)) {
      throw createUnexpectedArgumentError();
    }
    return readLong(keyword, min, max);
  }

  void skipRemaining() {
    index = command.arguments().size();
  }

  void requireEnd() {
    if (hasNext()) {
      throw createError(
          "wrong number of arguments: got " + command.arguments().size() + ", expected " + index);
    }
  }

  ProbeKvException createUnexpectedArgumentError() {
    return createError("unexpected argument " + quoteLastArgument());
  }

  ProbeKvException createError(String message) {
    return new ProbeKvException(ErrorCode.ERR, message + " (command " + command.name() + ")");
  }

  private String quoteLastArgument() {
    byte[] bytes = command.arguments().get(index - 1);
    return "'"
        + new String(bytes, 0, Math.min(bytes.length, MAX_QUOTED_BYTES), StandardCharsets.UTF_8)
        + "'";
  }
}
