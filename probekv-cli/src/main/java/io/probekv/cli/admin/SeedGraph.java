package io.probekv.cli.admin;

import io.probekv.protocol.client.ClusterReply;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;

/** The directed graph from empty servers to their seeds, by advertised address. */
final class SeedGraph {
  private final Map<String, String> addressesByAlias = new HashMap<>();
  private final Map<String, List<String>> seedsByAddress = new TreeMap<>();
  private final Map<String, Set<String>> reachableByAddress = new HashMap<>();

  /** Records that the server at {@code seed} advertises {@code address}. */
  void addAlias(String seed, String address) {
    addressesByAlias.put(seed, address);
  }

  /**
   * Returns the index of the least address in a strongly connected component that has no outgoing
   * edge. Every server whose seeds lead to that component reaches all of it. Call it once.
   *
   * @param identities unassigned servers, including all of their seeds
   */
  int findArbiterIndex(List<ClusterReply> identities) {
    List<ClusterReply.Unassigned> servers =
        identities.stream().map(ClusterReply.Unassigned.class::cast).toList();
    servers.forEach(server -> seedsByAddress.put(server.address(), server.unconfirmedSeeds()));
    String arbiter =
        seedsByAddress.keySet().stream().filter(this::isInSinkComponent).findFirst().orElseThrow();
    return servers.stream().map(ClusterReply.Unassigned::address).toList().indexOf(arbiter);
  }

  /**
   * Returns whether the seeds of every server lead to the same arbiter. Call it after {@link
   * #findArbiterIndex}.
   */
  boolean hasSingleSink() {
    return seedsByAddress.keySet().stream()
            .filter(this::isInSinkComponent)
            .map(this::getReachable)
            .distinct()
            .count()
        == 1;
  }

  private boolean isInSinkComponent(String address) {
    return getReachable(address).stream().allMatch(seed -> getReachable(seed).contains(address));
  }

  private Set<String> getReachable(String address) {
    return reachableByAddress.computeIfAbsent(address, this::traverseSeeds);
  }

  private Set<String> traverseSeeds(String firstAddress) {
    Set<String> visited = new HashSet<>();
    Queue<String> pending = new ArrayDeque<>(List.of(firstAddress));
    while (!pending.isEmpty()) {
      String address = pending.remove();
      if (visited.add(address)) {
        for (String seed : seedsByAddress.getOrDefault(address, List.of())) {
          pending.add(addressesByAlias.getOrDefault(seed, seed));
        }
      }
    }
    return visited;
  }
}
