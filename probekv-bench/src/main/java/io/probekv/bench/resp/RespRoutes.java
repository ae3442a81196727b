package io.probekv.bench.resp;

import io.probekv.protocol.Decimals;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One reply to {@code SLOTS}. */
final class RespRoutes {
  /** The slots from {@code firstSlot} to {@code lastSlot}, which one shard has. */
  record Route(int firstSlot, int lastSlot, String host, int port) {
    InetSocketAddress getAddress() {
      return new InetSocketAddress(host, port);
    }
  }

  static final RespRoutes EMPTY = new RespRoutes(List.of());

  private static final int FIELD_COUNT = 6;

  private record Range(Route route, boolean isLocal) {}

  private final TreeMap<Integer, Range> rangesByFirstSlot = new TreeMap<>();

  /** {@code fields} has those of all ranges, in order. */
  RespRoutes(List<byte @Nullable []> fields) {
    for (int i = 0; i + FIELD_COUNT <= fields.size(); i += FIELD_COUNT) {
      Route route =
          new Route(
              parseNumber(fields.get(i)),
              parseNumber(fields.get(i + 1)),
              new String(Objects.requireNonNull(fields.get(i + 2)), StandardCharsets.UTF_8),
              parseNumber(fields.get(i + 3)));
      rangesByFirstSlot.put(route.firstSlot, new Range(route, parseNumber(fields.get(i + 5)) == 1));
    }
  }

  @Nullable Route findRoute(int slot) {
    Range range = findRange(slot);
    return range == null ? null : range.route;
  }

  /** Returns whether the connection of this reply is on the event loop that leads {@code slot}. */
  boolean isLocal(int slot) {
    Range range = findRange(slot);
    return range != null && range.isLocal;
  }

  Collection<Route> listRoutes() {
    return rangesByFirstSlot.values().stream().map(Range::route).toList();
  }

  int size() {
    return rangesByFirstSlot.size();
  }

  private @Nullable Range findRange(int slot) {
    Map.Entry<Integer, Range> entry = rangesByFirstSlot.floorEntry(slot);
    return entry == null || slot > entry.getValue().route.lastSlot ? null : entry.getValue();
  }

  private static int parseNumber(byte @Nullable [] field) {
    return Math.toIntExact(Decimals.parseLong(field).orElseThrow());
  }
}
