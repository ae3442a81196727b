package io.probekv.server.bootstrap;

import io.probekv.transport.ConnectionOptions;
import java.util.List;
import java.util.function.Supplier;

/**
 * How a server presents itself to a cluster.
 *
 * @param address the advertised address
 * @param seeds the other servers through which it joins; its own address is dropped
 * @param allowsNewZone whether it may add a zone to a cluster that already has one for each replica
 * @param isStandalone whether it is its cluster's only server for good
 * @param options for each new connection, because the credentials can change
 */
public record JoinSettings(
    String zone,
    String address,
    List<String> seeds,
    boolean allowsNewZone,
    boolean isStandalone,
    Supplier<ConnectionOptions> options) {
  public JoinSettings {
    seeds = seeds.stream().filter(seed -> !seed.equals(address)).toList();
  }
}
