package io.probekv.cli.bench;

import io.probekv.bench.run.Benchmark;
import io.probekv.cli.cluster.LocalCluster;
import io.probekv.cli.cluster.LocalServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** An action on a server of the benchmark's own cluster; {@code serverId} 0 means every server. */
record Fault(int second, Action action, int serverId) {
  private static final Pattern SYNTAX =
      Pattern.compile(
          "(\\d{1,6}):(kill|stop|wipe|start|pause|resume|isolate|heal):(all|[1-9]\\d{0,3})");

  enum Action {
    KILL,
    STOP,
    WIPE,
    START,
    PAUSE,
    RESUME,
    ISOLATE,
    HEAL
  }

  static Fault parseFault(String text) {
    Matcher matcher = SYNTAX.matcher(text);
    if (!matcher.matches()) {
      throw new IllegalArgumentException(
          "--fault '"
              + text
              + "' is not SECOND:ACTION:SERVER, where ACTION is kill, stop, wipe, start, pause, resume, isolate or heal, and SERVER is an id or 'all'");
    }
    return new Fault(
        Integer.parseInt(matcher.group(1)),
        Action.valueOf(matcher.group(2).toUpperCase(Locale.ROOT)),
        matcher.group(3).equals("all") ? 0 : Integer.parseInt(matcher.group(3)));
  }

  void scheduleOn(Benchmark benchmark, LocalCluster cluster, Consumer<String> progress) {
    benchmark.scheduleAction(
        second,
        recorder -> {
          progress.accept(
              ">>> "
                  + action.name().toLowerCase(Locale.ROOT)
                  + (serverId == 0 ? " all servers" : " server " + serverId));
          try {
            applyTo(cluster, serverId);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  private void applyTo(LocalCluster cluster, int id) throws IOException {
    if (id == 0) {
      applyToAll(cluster);
      return;
    }
    switch (action) {
      case KILL -> cluster.killServer(id);
      case STOP -> cluster.stopServer(id);
      case WIPE -> cluster.wipeServer(id);
      case START -> cluster.startServer(id);
      case PAUSE -> cluster.pauseServer(id);
      case RESUME -> cluster.resumeServer(id);
      case ISOLATE -> cluster.partitionServers(List.of(id));
      case HEAL -> cluster.healPartition();
    }
  }

  private void applyToAll(LocalCluster cluster) throws IOException {
    List<Integer> serverIds = cluster.getServers().stream().map(LocalServer::id).toList();
    switch (action) {
      case KILL -> cluster.killServers();
      case START -> cluster.startServers();
      case ISOLATE -> {
        for (int id : serverIds) {
          cluster.blockPeers(id, serverIds.stream().filter(peerId -> peerId != id).toList());
        }
      }
      default -> {
        for (int id : serverIds) {
          applyTo(cluster, id);
        }
      }
    }
  }
}
