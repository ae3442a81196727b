package io.probekv.cli.check;

import io.probekv.cli.cluster.FileTrees;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LocalServer;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.transport.ServerConnection;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** Injects faults into the processes of a local cluster, one at a time, and undoes each. */
final class LocalFaults {
  /** The values of {@code --faults}. */
  enum Fault {
    KILL,
    KILL_ZONE,
    KILL_ALL,
    TERMINATE,
    PAUSE,
    PARTITION,
    ONE_WAY_PARTITION,
    EMPTY_DISK,
    OLD_DISK,
    DAMAGED_DISK,
    REBOOT_DURING_OUTAGE,
    SPLIT
  }

  /** How long the other zones commit alone before the reboot. */
  private static final long OUTAGE_MS = 4000;

  private final LocalCluster cluster;
  private final Random random;
  private final Consumer<String> log;

  LocalFaults(LocalCluster cluster, long seed, Consumer<String> log) {
    this.cluster = cluster;
    this.random = new Random(seed);
    this.log = log;
  }

  /**
   * Injects {@code faults} in shuffled rounds until {@code isDone}. Throws if a server exits by
   * itself or does not recover.
   */
  void injectFaults(List<Fault> faults, BooleanSupplier isDone) {
    List<Fault> round = new ArrayList<>();
    try {
      while (!isDone.getAsBoolean()) {
        if (round.isEmpty()) {
          round.addAll(faults);
          Collections.shuffle(round, random);
        }
        Thread.sleep(random.nextLong(500, 2500));
        injectFault(
            round.remove(0), cluster.getServer(1 + random.nextInt(cluster.getServers().size())));
        for (LocalServer server : cluster.getServers()) {
          if (!cluster.isRunning(server.id())) {
            throw new IOException("server " + server.id() + " exited by itself");
          }
        }
      }
      cluster.waitUntilReady();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("fault injection was interrupted", e);
    }
  }

  private void injectFault(Fault fault, LocalServer target)
      throws IOException, InterruptedException {
    long durationMs = random.nextLong(200, 4000);
    int id = target.id();
    log.accept(fault + " at server " + id + " for " + durationMs + " ms");
    List<LocalServer> stoppedServers =
        cluster.getServers().stream().filter(server -> isStoppedBy(fault, target, server)).toList();
    switch (fault) {
      case KILL -> cluster.killServer(id);
      case KILL_ZONE -> {
        for (LocalServer server : stoppedServers) {
          cluster.killServer(server.id());
        }
      }
      case KILL_ALL -> cluster.killServers();
      case TERMINATE -> cluster.stopServer(id);
      case PAUSE -> cluster.pauseServer(id);
      case PARTITION -> cluster.partitionServers(List.of(id));
      case ONE_WAY_PARTITION -> blockOneDirection(id);
      case EMPTY_DISK -> {
        cluster.waitUntilReady();
        cluster.wipeServer(id);
      }
      case OLD_DISK -> revertDisk(target, durationMs);
      case DAMAGED_DISK -> damageDisk(target);
      case REBOOT_DURING_OUTAGE -> rebootDuringOutage(stoppedServers);
      case SPLIT -> splitShard(target);
    }

    Thread.sleep(durationMs);
    if (fault == Fault.PAUSE) {
      cluster.resumeServer(id);
    }
    cluster.healPartition();
    if (fault == Fault.KILL_ALL) {
      cluster.startServers();
    }
    for (LocalServer server : stoppedServers) {
      cluster.startServer(server.id());
    }
  }

  private static boolean isStoppedBy(Fault fault, LocalServer target, LocalServer server) {
    return switch (fault) {
      case KILL, TERMINATE, EMPTY_DISK, OLD_DISK, DAMAGED_DISK -> server.id() == target.id();
      case KILL_ZONE, REBOOT_DURING_OUTAGE -> server.zone().equals(target.zone());
      default -> false;
    };
  }

  /**
   * Leaves {@code absentServers} stopped, and reboots another server on its disk or an empty one.
   */
  private void rebootDuringOutage(List<LocalServer> absentServers)
      throws IOException, InterruptedException {
    cluster.waitUntilReady();
    List<Integer> otherIds =
        new ArrayList<>(cluster.getServers().stream().map(LocalServer::id).toList());
    for (LocalServer server : absentServers) {
      cluster.killServer(server.id());
      otherIds.remove((Integer) server.id());
    }
    Thread.sleep(OUTAGE_MS);
    int id = otherIds.get(random.nextInt(otherIds.size()));
    if (random.nextInt(4) == 0) {
      cluster.stopServer(id);
    }
    boolean losesDisk = random.nextInt(3) == 0;
    if (losesDisk) {
      cluster.wipeServer(id);
    } else {
      cluster.killServer(id);
    }
    cluster.deleteSyncCounter(id);
    cluster.startServer(id);
    log.accept("server " + id + " has rebooted on " + (losesDisk ? "an empty disk" : "its disk"));
  }

  private void blockOneDirection(int id) throws IOException {
    List<Integer> otherIds =
        cluster.getServers().stream().map(LocalServer::id).filter(other -> other != id).toList();
    if (random.nextBoolean()) {
      cluster.blockPeers(id, otherIds);
    } else {
      for (int otherId : otherIds) {
        cluster.blockPeers(otherId, List.of(id));
      }
    }
  }

  /**
   * Copies the server's directory, lets it acknowledge writes for {@code ageMs}, and leaves it
   * stopped with the copy.
   */
  private void revertDisk(LocalServer target, long ageMs) throws IOException, InterruptedException {
    Path directory = Path.of(target.dataDir());
    Path copy = Path.of(target.dataDir() + ".old");
    cluster.killServer(target.id());
    FileTrees.copyTree(directory, copy);
    cluster.startServer(target.id());
    cluster.waitUntilReady();
    Thread.sleep(ageMs);
    cluster.wipeServer(target.id());
    Files.move(copy, directory);
  }

  /** Leaves the server stopped with one, some or all of its files damaged. */
  private void damageDisk(LocalServer target) throws IOException {
    cluster.waitUntilReady();
    cluster.killServer(target.id());
    Path directory = Path.of(target.dataDir());
    List<Path> files;
    try (var paths = Files.walk(directory)) {
      files =
          new ArrayList<>(
              paths
                  .filter(Files::isRegularFile)
                  .map(directory::relativize)
                  .filter(file -> !file.toString().startsWith("damaged-"))
                  .sorted()
                  .toList());
    }
    Collections.shuffle(files, random);
    int fileCount =
        switch (random.nextInt(3)) {
          case 0 -> 1;
          case 1 -> 1 + random.nextInt(files.size());
          default -> files.size();
        };
    List<FileDamage> damages = List.of(FileDamage.values());
    FileDamage damage = damages.get(random.nextInt(damages.size()));
    log.accept(
        damage + " " + (fileCount == files.size() ? "every file" : files.subList(0, fileCount)));
    for (Path file : files.subList(0, fileCount)) {
      damage.damageFile(directory.resolve(file), random);
    }
  }

  private void splitShard(LocalServer target) {
    try (ServerConnection connection =
        ServerConnection.open(
            target.address(),
            Conversions.toConnectionOptions(cluster.getSettings().createClientOptions()))) {
      log.accept(
          "SPLIT returned "
              + connection
                  .send(new ClusterRequest.Split(random.nextInt(1, Key.SLOT_COUNT)))
                  .join());
    }
  }
}
