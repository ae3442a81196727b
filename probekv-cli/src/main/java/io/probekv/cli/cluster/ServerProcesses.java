package io.probekv.cli.cluster;

import io.probekv.server.command.ServerMain;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** Starts, finds and signals the processes of local servers. */
final class ServerProcesses {
  private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

  private static final String ERROR_PREFIX = "probekv: ";

  /** An error, suggested options and a reference to {@code --help}. */
  private static final int MAX_ERROR_LINES = 3;

  private ServerProcesses() {}

  /**
   * Starts {@code server} and returns its pid. Unless {@code detached}, it exits with this process.
   */
  static long startProcess(
      LocalServer server,
      ClusterSettings settings,
      List<String> extraJvmOptions,
      String seeds,
      boolean detached)
      throws IOException {
    List<String> command = new ArrayList<>();
    if (detached) {
      command.add(IS_LINUX ? "setsid" : "nohup");
    }
    if (!settings.cpuList().isEmpty()) {
      command.addAll(List.of("taskset", "--cpu-list", settings.cpuList()));
    }
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(extraJvmOptions);
    command.addAll(getJvmOptions(settings));
    command.addAll(
        List.of(
            ServerMain.class.getName(),
            "server",
            getDataArgument(server),
            "--zone=" + server.zone(),
            "--listen=" + server.address(),
            "--loops=" + settings.loopCount(),
            "--zone-rtt-ms=" + settings.zoneRttMs(),
            "--blocked-peers-file=" + server.getBlockedPeersFile()));
    command.add(settings.serverCount() == 1 ? "--standalone" : "--seeds=" + seeds);
    if (!detached) {
      command.add("--exit-with-pid=" + ProcessHandle.current().pid());
    }
    command.addAll(settings.serverArguments());
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(server.getLogFile().toFile()));
    // On the command line, the class path would hide the arguments that findProcess reads.
    builder.environment().put("CLASSPATH", getServerClassPath());
    Process process = builder.start();
    process.getOutputStream().close();
    return process.pid();
  }

  /** Returns the server's process. Another program that reuses its pid does not match. */
  static Optional<ProcessHandle> findProcess(LocalServer server) {
    return ProcessHandle.of(server.pid())
        .filter(
            process ->
                process.info().commandLine().orElse("").contains(getDataArgument(server) + " "));
  }

  static void sendSignal(LocalServer server, String signalName) throws IOException {
    if (findProcess(server).isEmpty()) {
      return;
    }
    int exitCode =
        new ProcessBuilder("sh", "-c", "kill -" + signalName + " " + server.pid())
            .start()
            .onExit()
            .join()
            .exitValue();
    if (exitCode != 0) {
      throw new IOException("could not send SIG" + signalName + " to server " + server.id());
    }
  }

  /**
   * Quotes the error that {@code probekv server} printed as it exited, or else its last log line.
   */
  static String describeExit(LocalServer server) throws IOException {
    List<String> lines = Files.readAllLines(server.getLogFile());
    List<String> lastLines =
        lines.subList(Math.max(0, lines.size() - MAX_ERROR_LINES), lines.size());
    String cause =
        lastLines.stream()
            .reduce(
                "",
                (previous, next) ->
                    previous.startsWith(ERROR_PREFIX) && !next.startsWith(ERROR_PREFIX)
                        ? previous
                        : next);
    return "server "
        + server.id()
        + " exited (see "
        + server.getLogFile()
        + "): "
        + cause.replace(ERROR_PREFIX, "");
  }

  /** {@code bin/probekv} sets the property. A test's servers share the test's class path. */
  private static String getServerClassPath() {
    return System.getProperty("probekv.server.class.path", System.getProperty("java.class.path"));
  }

  private static String getDataArgument(LocalServer server) {
    return "--data-dir=" + server.dataDir();
  }

  private static List<String> getJvmOptions(ClusterSettings settings) throws IOException {
    List<String> options = new ArrayList<>();
    try (InputStream defaults = ServerProcesses.class.getResourceAsStream("/jvm.options")) {
      new String(defaults.readAllBytes(), StandardCharsets.UTF_8)
          .lines()
          .filter(line -> line.startsWith("-"))
          .forEach(options::add);
    }
    options.add("-Djava.library.path=" + System.getProperty("java.library.path"));
    if (IS_LINUX) {
      options.add("-XX:+UseTransparentHugePages");
    }
    if (settings.heapMb() >= ClusterSettings.MAX_DEFAULT_HEAP_MB) {
      // Page faults triple the first collections. Smaller heaps save memory and start-up time
      // instead.
      options.add("-XX:+AlwaysPreTouch");
    }
    options.add("-Xms" + settings.heapMb() + "m");
    options.add("-Xmx" + settings.heapMb() + "m");
    options.add(
        "-XX:ActiveProcessorCount="
            + Math.max(2, Math.min(2 * settings.loopCount(), settings.getCpusPerServer())));
    Arrays.stream(System.getenv().getOrDefault("PROBEKV_JAVA_OPTS", "").split("\\s+"))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }
}
