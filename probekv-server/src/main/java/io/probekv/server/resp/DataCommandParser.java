package io.probekv.server.resp;

import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteBuffer;
import io.probekv.server.resp.DataCommand.Access;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The syntax and meaning of each plain command. */
final class DataCommandParser {
  private static final Map<String, Function<ArgumentReader, DataCommand>> PARSERS =
      Map.ofEntries(
          Map.entry("GET", DataCommandParser::parseGet),
          Map.entry("MGET", DataCommandParser::parseMultiGet),
          Map.entry("EXISTS", DataCommandParser::parseExists),
          Map.entry("SET", DataCommandParser::parseSet),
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

  static boolean isPlainCommand(String name) {
    return PARSERS.containsKey(name);
  }

  /** Parses a plain command, or throws {@code ERR}. */
  static DataCommand parseCommand(RespCommand command) {
    ArgumentReader arguments = new ArgumentReader(command);
    DataCommand parsed = Objects.requireNonNull(PARSERS.get(command.name())).apply(arguments);
    arguments.requireEnd();
    return parsed;
  }

  private static DataCommand parseGet(ArgumentReader arguments) {
    return new DataCommand(
        Access.READ,
        List.of(arguments.readKey()),
        (values, buffer) -> new RespValue.BulkString(values.get(0)));
  }

  private static DataCommand parseMultiGet(ArgumentReader arguments) {
    return new DataCommand(
        Access.READ,
        arguments.readKeys(),
        (values, buffer) -> new RespValue.Aggregate(RespValue.encodeValues(values)));
  }

  private static DataCommand parseExists(ArgumentReader arguments) {
    return new DataCommand(
        Access.READ, arguments.readKeys(), (values, buffer) -> countPresent(values));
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
        : createConditionalPut(put, condition.equals("XX"));
  }

  private static DataCommand createConditionalPut(Write put, boolean mustExist) {
    return new DataCommand(
        Access.READ_FOR_UPDATE,
        List.of(put.key()),
        List.of(put),
        (values, buffer) -> {
          if ((values.get(0) != null) != mustExist) {
            return RespValue.NULL;
          }
          buffer.append(put);
          return RespValue.OK;
        });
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
        (values, buffer) -> {
          for (int i = 0; i < keys.size(); i++) {
            if (values.get(i) != null) {
              buffer.append(new Write.Delete(keys.get(i)));
            }
          }
          return countPresent(values);
        });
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
        (values, buffer) -> {
          buffer.append(add);
          return new RespValue.Int64(WriteBuffer.computeSum(add, values.get(0)));
        });
  }

  private static DataCommand createBlindWrite(List<Write> writes) {
    return new DataCommand(
        Access.BLIND_WRITE,
        List.of(),
        writes,
        (values, buffer) -> {
          writes.forEach(buffer::append);
          return RespValue.OK;
        });
  }

  private static RespValue countPresent(List<byte @Nullable []> values) {
    return new RespValue.Int64(values.stream().filter(Objects::nonNull).count());
  }
}
