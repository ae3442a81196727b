package io.probekv.server.bootstrap;

import io.probekv.protocol.Printable;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.BootstrapPlan;
import io.probekv.protocol.cluster.ClusterMap;
import io.probekv.protocol.cluster.ReleaseInfo;
import io.probekv.protocol.cluster.ServerInfo;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Since;
import io.probekv.server.storage.DurableFiles;
import io.probekv.server.storage.ServerIdentity;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The file {@code membership}: the server's identity and its last saved map, so that a restart
 * needs no other server. It holds the 4-byte cluster version, a CRC-32C, and the other components.
 */
record MembershipFile(int clusterVersion, ServerInfo server, ClusterMap map, BootstrapPlan plan) {
  /**
   * {@code writerVersion} is never 0, so the body always has the envelope of additions. Releases
   * before 1.0.0 cannot decode that, and so refuse the directory. Only release 1.1.0 uses {@code
   * markerTimeNanos}.
   */
  private record Body(
      ServerInfo server,
      ClusterMap map,
      BootstrapPlan plan,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) int writerVersion,
      @Since(value = ClusterVersions.SECOND, section = 3, ignorable = true) long markerTimeNanos) {}

  private static final String FILE_NAME = "membership";

  /** Written once per start, cluster version and epoch, for a server that has no seed to ask. */
  private static final String COPY_NAME = "membership.copy";

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final Duration VERSION_TIMEOUT = Duration.ofSeconds(5);
  private static final Codec<Body> CODEC = Codec.of(Body.class);
  private static final Logger LOG = LoggerFactory.getLogger(MembershipFile.class);

  /**
   * Returns this file, with a later version if this release needs one. Throws if there is none that
   * it supports.
   */
  MembershipFile requireSupportedVersion(Path dataDirectory, JoinSettings settings)
      throws IOException {
    int version =
        clusterVersion < ReleaseInfo.getCurrent().oldestVersion()
            ? chooseLaterVersion(dataDirectory, settings)
            : clusterVersion;
    checkVersion(dataDirectory, version);
    return new MembershipFile(version, server, map, plan);
  }

  /**
   * Returns the members' highest version, because this server may have missed a finalization.
   * Cluster version 1 becomes 2 if no member runs, because a later version stops release 1.0.0.
   */
  private int chooseLaterVersion(Path dataDirectory, JoinSettings settings) throws IOException {
    Map<String, Integer> versionsByAddress = fetchClusterVersions(settings);
    int version = versionsByAddress.values().stream().reduce(clusterVersion, Math::max);
    if (version != ClusterVersions.FIRST) {
      return version;
    }
    if (!versionsByAddress.isEmpty()) {
      throw new IOException(
          "cannot open "
              + dataDirectory
              + ": the servers at "
              + versionsByAddress.keySet()
              + " run cluster version 1. Stop all servers, and then start each with release "
              + ClusterVersions.getReleaseName()
              + "; or run 'probekv upgrade finalize' while all run release 1.1.0");
    }
    LOG.info("Migrating the data directory from cluster version 1 to 2");
    return ClusterVersions.SECOND;
  }

  /** Returns the cluster version of each other member that answers. */
  private Map<String, Integer> fetchClusterVersions(JoinSettings settings) {
    List<String> addresses =
        Stream.concat(map.servers().stream().map(ServerInfo::address), settings.seeds().stream())
            .filter(address -> !address.equals(server.address()))
            .distinct()
            .toList();
    List<Reply> replies =
        ServerConnection.sendToAll(
            addresses,
            settings.options().get().withClusterId(map.clusterId()),
            new InspectRequest.GetVersion(),
            VERSION_TIMEOUT);
    Map<String, Integer> versionsByAddress = new TreeMap<>();
    for (int i = 0; i < addresses.size(); i++) {
      // A server without a membership reports 0.
      if (replies.get(i) instanceof InspectReply.Version known && known.clusterVersion() > 0) {
        versionsByAddress.put(addresses.get(i), known.clusterVersion());
      }
    }
    return versionsByAddress;
  }

  private static void checkVersion(Path dataDirectory, int version) throws IOException {
    String versionError = ReleaseInfo.getCurrent().checkVersion(version);
    if (versionError != null) {
      throw new IOException("cannot open " + dataDirectory + ": " + versionError);
    }
  }

  /**
   * Returns null if the file and its copy are both missing or damaged; the server then asks its
   * seeds. Throws if this release is too old for the cluster version.
   */
  static @Nullable MembershipFile readFrom(Path dataDirectory) throws IOException {
    MembershipFile file = readFile(dataDirectory.resolve(FILE_NAME));
    return file != null ? file : readFile(dataDirectory.resolve(COPY_NAME));
  }

  /** Returns null if {@code plan} has no server with the zone and address of {@code settings}. */
  static @Nullable MembershipFile findInPlan(
      int clusterVersion, BootstrapPlan plan, JoinSettings settings) {
    ServerInfo server = plan.map().findServerByAddress(settings.address());
    return server != null && server.zone().equals(settings.zone())
        ? new MembershipFile(clusterVersion, server, plan.map(), plan)
        : null;
  }

  /** Renames the files that are damaged, so that the next write destroys nothing. */
  static void quarantineDamagedFiles(Path dataDirectory) throws IOException {
    for (String name : List.of(FILE_NAME, COPY_NAME)) {
      Path path = dataDirectory.resolve(name);
      if (Files.exists(path) && !hasValidChecksum(Files.readAllBytes(path))) {
        DurableFiles.quarantinePath(path);
      }
    }
  }

  ServerIdentity getIdentity() {
    return new ServerIdentity(map.clusterId(), server.id());
  }

  private static @Nullable MembershipFile readFile(Path path) throws IOException {
    if (Files.notExists(path)) {
      return null;
    }
    byte[] bytes = Files.readAllBytes(path);
    ByteBuffer header = ByteBuffer.wrap(bytes);
    if (!hasValidChecksum(bytes)) {
      LOG.warn("Ignoring {}: its checksum does not match", Printable.escapeText(path.toString()));
      return null;
    }
    int clusterVersion = header.getInt(0);
    if (clusterVersion > ReleaseInfo.getCurrent().newestVersion()) {
      checkVersion(path.resolveSibling(""), clusterVersion);
    }
    Body body = CODEC.decode(Arrays.copyOfRange(bytes, HEADER_BYTES, bytes.length));
    return new MembershipFile(clusterVersion, body.server(), body.map(), body.plan());
  }

  /** Replaces the file atomically and durably. */
  void writeTo(Path dataDirectory, boolean includesCopy) throws IOException {
    byte[] body =
        CODEC.encode(new Body(server, map, plan, ClusterVersions.getNewestSupported(), 0));
    ByteBuffer buffer =
        ByteBuffer.allocate(HEADER_BYTES + body.length).putInt(clusterVersion).putInt(0).put(body);
    buffer.putInt(Integer.BYTES, computeChecksum(buffer.array()));
    DurableFiles.replaceFile(dataDirectory.resolve(FILE_NAME), buffer.array());
    if (includesCopy) {
      DurableFiles.replaceFile(dataDirectory.resolve(COPY_NAME), buffer.array());
    }
  }

  private static boolean hasValidChecksum(byte[] bytes) {
    return bytes.length >= HEADER_BYTES
        && ByteBuffer.wrap(bytes).getInt(Integer.BYTES) == computeChecksum(bytes);
  }

  private static int computeChecksum(byte[] bytes) {
    CRC32C checksum = new CRC32C();
    checksum.update(bytes, 0, Integer.BYTES);
    checksum.update(bytes, HEADER_BYTES, bytes.length - HEADER_BYTES);
    return (int) checksum.getValue();
  }
}
