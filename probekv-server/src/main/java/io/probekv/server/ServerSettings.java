package io.probekv.server;

import io.probekv.core.node.NodeSettings;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The configuration of one server.
 *
 * @param listenAddress for peers and Java clients; RESP and HTTP use the next two ports
 * @param advertisedAddress the {@code host:port} at which others reach {@code listenAddress}
 * @param allowsNewZone whether the server may join with a zone that the cluster does not have
 * @param isStandalone whether the server is a cluster by itself, and exchanges no peer message
 * @param tlsDirectory the server's credential, or null for no TLS and no authentication
 * @param usesNativeRespTls whether the RESP port uses BoringSSL, which accepts only common keys
 * @param exposesUserMetrics whether the HTTP port names users and labels although TLS is on
 * @param auditLogFile null for no audit log
 * @param s3Endpoint the only object store for backups, or null for none
 * @param backupKeyFile null to leave those backups unencrypted
 * @param maxPacketRate the packets a second above which connections keep a gap between packets
 * @param storageMemoryBytes the memory outside the Java heap for RocksDB
 * @param syncCounterDirectory a memory-backed directory
 * @param zoneRttMs an artificial round-trip time between zones, for tests and benchmarks
 * @param blockedPeersFile lists servers to which messages are dropped, for tests; or null
 */
public record ServerSettings(
    Path dataDirectory,
    String zone,
    InetSocketAddress listenAddress,
    String advertisedAddress,
    List<String> seeds,
    boolean allowsNewZone,
    boolean isStandalone,
    @Nullable Path tlsDirectory,
    boolean usesNativeRespTls,
    boolean exposesUserMetrics,
    @Nullable Path auditLogFile,
    @Nullable URI s3Endpoint,
    @Nullable Path backupKeyFile,
    int loopCount,
    int maxPacketRate,
    long storageMemoryBytes,
    Path syncCounterDirectory,
    NodeSettings node,
    double zoneRttMs,
    @Nullable Path blockedPeersFile) {
  boolean advertisesListenAddress() {
    return advertisedAddress.equals(listenAddress.getHostString() + ":" + listenAddress.getPort());
  }

  InetSocketAddress getRespAddress() {
    return new InetSocketAddress(listenAddress.getAddress(), listenAddress.getPort() + 1);
  }

  InetSocketAddress getHttpAddress() {
    return new InetSocketAddress(listenAddress.getAddress(), listenAddress.getPort() + 2);
  }
}
