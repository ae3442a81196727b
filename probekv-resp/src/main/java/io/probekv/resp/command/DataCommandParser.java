package io.probekv.resp.command;

import io.probekv.protocol.IdempotencyRecord;
import io.probekv.protocol.Key;
import io.probekv.protocol.Outcome;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.resp.codec.ArgumentReader;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.DataCommand.Access;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;

/** The syntax and meaning of each plain command. */
public final class DataCommandParser {
  private static final Map<String, Function<ArgumentReader, DataCommand>> PARSERS =
      Map.ofEntries(
          Map.entry("GET", DataCommandParser::parseGet),
          Map.entry("MGET", DataCommandParser::parseMultiGet),
          Map.entry("EXISTS", DataCommandParser::parseExists),
          Map.entry("TXN.OUTCOME", DataCommandParser::parseOutcome),
          Map.entry("SET", DataCommandParser::parseSet),
          Map.entry(
              "SETEX", arguments -> createBlindWrite(List.of(arguments.readExpiringPut("EX")))),
          Map.entry(
              "PSETEX", arguments -> createBlindWrite(List.of(arguments.readExpiringPut("PX")))),
          Map.entry("SETNX", DataCommandParser::parseSetIfAbsent),
          Map.entry("EXPIRE", arguments -> ExpiryCommands.parseExpire(arguments, 1000)),
          Map.entry("PEXPIRE", arguments -> ExpiryCommands.parseExpire(arguments, 1)),
          Map.entry("TTL", arguments -> ExpiryCommands.parseTtl(arguments, 1000)),
          Map.entry("PTTL", arguments -> ExpiryCommands.parseTtl(arguments, 1)),
          Map.entry("PERSIST", ExpiryCommands::parsePersist),
          Map.entry("MSET", DataCommandParser::parseMultiSet),
          Map.entry("DEL", DataCommandParser::parseDelete),
          Map.entry("UNLINK", DataCommandParser::parseDelete),
          Map.entry("ADD", DataCommandParser::parseAdd),
          Map.entry("INCR", arguments -> createIncrement(arguments.readKey(), 1)),
          Map.entry("DECR", arguments -> createIncrement(arguments.readKey(), -1)),
          Map.entry(
              "INCRBY",
              arguments -> createIncrement(arguments.readKey(), arguments.readLong("increment"))),
          Map.entry(
              "DECRBY",
              arguments ->
                  createIncrement(
                      arguments.readKey(),
                      -arguments.readLong("decrement", -Long.MAX_VALUE, Long.MAX_VALUE))));

  private DataCommandParser() {}

  public static boolean isPlainCommand(String name) {
    return PARSERS.containsKey(name);
  }

  /** Parses a plain command, or throws {@code ERR}. */
  public static DataCommand parseCommand(RespCommand command) {
    ArgumentReader arguments = new ArgumentReader(command);
    DataCommand parsed = Objects.requireNonNull(PARSERS.get(command.name())).apply(arguments);
    arguments.requireEnd();
    return parsed;
  }

  private static DataCommand parseGet(ArgumentReader arguments) {
    return new DataCommand(
        Access.READ, List.of(arguments.readKey()), (states, buffer) -> states.get(0).encodeValue());
  }

  private static DataCommand parseMultiGet(ArgumentReader arguments) {
    return new DataCommand(
        Access.READ,
        arguments.readKeys(),
        (states, buffer) ->
            new RespValue.Aggregate(states.stream().map(KeyState::encodeValue).toList()));
  }

  private static DataCommand parseExists(ArgumentReader arguments) {
    return new DataCommand(
            Access.READ, arguments.readKeys(), (states, buffer) -> countPresent(states))
        .withoutValues();
  }

  private static DataCommand parseOutcome(ArgumentReader arguments) {
    Key key = arguments.readKey();
    return new DataCommand(
        Access.READ,
        List.of(key),
        (states, buffer) -> {
          Outcome outcome =
              IdempotencyRecord.decodeOutcome(key, states.get(0).value(), states.get(0).kind());
          return outcome == null ? RespValue.NULL : new RespValue.SimpleString(outcome.name());
        });
  }

  private static DataCommand parseSet(ArgumentReader arguments) {
    Key key = arguments.readKey();
    byte[] value = arguments.readBytes("value");
    long ttlMs = 0;
    String condition = "";
    while (arguments.hasNext()) {
      String option = arguments.readKeyword("option");
      if (ttlMs == 0 && (option.equals("EX") || option.equals("PX"))) {
        ttlMs = arguments.readTtlMs(option);
      } else if (condition.isEmpty() && (option.equals("NX") || option.equals("XX"))) {
        condition = option;
      } else {
        throw arguments.createUnexpectedArgumentError();
      }
    }
    Write put = new Write.Put(key, value, ttlMs);
    return condition.isEmpty()
        ? createBlindWrite(List.of(put))
        : createConditionalPut(put, condition.equals("XX"), RespValue.OK, RespValue.NULL);
  }

  private static DataCommand parseSetIfAbsent(ArgumentReader arguments) {
    Write put = new Write.Put(arguments.readKey(), arguments.readBytes("value"), 0);
    return createConditionalPut(
        put, false, RespValue.encodeBoolean(true), RespValue.encodeBoolean(false));
  }

  private static DataCommand createConditionalPut(
      Write put, boolean mustExist, RespValue writtenReply, RespValue skippedReply) {
    return new DataCommand(
            Access.READ_FOR_UPDATE,
            List.of(put.key()),
            List.of(put),
            (states, buffer) -> {
              if (states.get(0).exists() != mustExist) {
                return skippedReply;
              }
              buffer.append(put);
              return writtenReply;
            })
        .withoutValues();
  }

  private static DataCommand parseMultiSet(ArgumentReader arguments) {
    List<Write> writes = new ArrayList<>();
    do {
      writes.add(new Write.Put(arguments.readKey(), arguments.readBytes("value"), 0));
    } while (arguments.hasNext());
    return createBlindWrite(writes);
  }

  private static DataCommand parseDelete(ArgumentReader arguments) {
    List<Key> keys = List.copyOf(new LinkedHashSet<>(arguments.readKeys()));
    return new DataCommand(
            Access.READ_FOR_UPDATE,
            keys,
            (states, buffer) -> {
              // An absent key too: a restore that has yet to load it must find the delete.
              keys.forEach(key -> buffer.append(new Write.Delete(key)));
              return countPresent(states);
            })
        .withoutValues();
  }

  private static DataCommand parseAdd(ArgumentReader arguments) {
    return createBlindWrite(
        List.of(
            new Write.Add(
                arguments.readKey(),
                arguments.readLong("delta"),
                arguments.readTrailingOption(
                    "MIN", Write.NO_FLOOR, Long.MIN_VALUE, Long.MAX_VALUE))));
  }

  private static DataCommand createIncrement(Key key, long delta) {
    Write.Add add = new Write.Add(key, delta, Write.NO_FLOOR);
    return new DataCommand(
        Access.READ_FOR_UPDATE,
        List.of(key),
        (states, buffer) -> {
          buffer.append(add);
          return new RespValue.Int64(WriteBuffer.computeSum(add, states.get(0).value()));
        });
  }

  private static DataCommand createBlindWrite(List<Write> writes) {
    return new DataCommand(
        Access.BLIND_WRITE,
        List.of(),
        writes,
        (states, buffer) -> {
          writes.forEach(buffer::append);
          return RespValue.OK;
        });
  }

  private static RespValue countPresent(List<KeyState> states) {
    return new RespValue.Int64(states.stream().filter(KeyState::exists).count());
  }
}
