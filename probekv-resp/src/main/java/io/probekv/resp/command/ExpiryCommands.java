package io.probekv.resp.command;

import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.resp.codec.ArgumentReader;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.DataCommand.Access;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** The plain commands that read or change a key's lifetime. */
final class ExpiryCommands {
  /** The options of {@code EXPIRE}. A key without a lifetime counts as one with an infinite one. */
  private enum Requirement {
    NX,
    XX,
    GT,
    LT;

    boolean isMet(long currentTtlMs, long newTtlMs) {
      return switch (this) {
        case NX -> currentTtlMs == 0;
        case XX -> currentTtlMs != 0;
        case GT -> currentTtlMs != 0 && newTtlMs > currentTtlMs;
        case LT -> currentTtlMs == 0 || newTtlMs < currentTtlMs;
      };
    }
  }

  private ExpiryCommands() {}

  static DataCommand parseExpire(ArgumentReader arguments, long unitMs) {
    Key key = arguments.readKey();
    long ttlMs =
        unitMs
            * arguments.readLong("lifetime", Long.MIN_VALUE / unitMs, Limits.MAX_TTL_MS / unitMs);
    Set<Requirement> requirements = EnumSet.noneOf(Requirement.class);
    while (arguments.hasNext()) {
      String option = arguments.readKeyword("option");
      try {
        requirements.add(Requirement.valueOf(option));
      } catch (IllegalArgumentException unknownOption) {
        throw arguments.createUnexpectedArgumentError();
      }
    }
    if ((requirements.contains(Requirement.NX) && requirements.size() > 1)
        || requirements.containsAll(List.of(Requirement.GT, Requirement.LT))) {
      throw arguments.createError("options " + requirements + " are not compatible");
    }
    return new DataCommand(
        Access.READ_FOR_UPDATE,
        List.of(key),
        (states, buffer) -> {
          KeyState state = states.get(0);
          boolean applies =
              state.exists()
                  && requirements.stream().allMatch(option -> option.isMet(state.ttlMs(), ttlMs));
          // Without requirements it is a DEL, which writes an absent key too.
          if (ttlMs <= 0 && (applies || requirements.isEmpty())) {
            buffer.append(new Write.Delete(key));
          } else if (applies) {
            rewriteValue(buffer, key, state, ttlMs);
          }
          return RespValue.encodeBoolean(applies);
        });
  }

  static DataCommand parsePersist(ArgumentReader arguments) {
    Key key = arguments.readKey();
    return new DataCommand(
        Access.READ_FOR_UPDATE,
        List.of(key),
        (states, buffer) -> {
          boolean hasLifetime = states.get(0).ttlMs() > 0;
          if (hasLifetime) {
            rewriteValue(buffer, key, states.get(0), 0);
          }
          return RespValue.encodeBoolean(hasLifetime);
        });
  }

  static DataCommand parseTtl(ArgumentReader arguments, long unitMs) {
    return new DataCommand(
            Access.READ,
            List.of(arguments.readKey()),
            (states, buffer) -> {
              KeyState state = states.get(0);
              if (state.ttlMs() == 0) {
                return new RespValue.Int64(state.exists() ? -1 : -2);
              }
              return new RespValue.Int64((state.ttlMs() + unitMs / 2) / unitMs);
            })
        .withoutValues();
  }

  /** Keeps the kind, so that an idempotency record stays one. */
  private static void rewriteValue(WriteBuffer buffer, Key key, KeyState state, long ttlMs) {
    buffer.append(new Write.Put(key, Objects.requireNonNull(state.value()), ttlMs, state.kind()));
  }
}
