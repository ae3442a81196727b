package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.wire.ClusterVersions;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import javax.tools.ToolProvider;

/**
 * A test-only next release: edited copies of this build's sources, compiled and put first on the
 * class path. It supports one more cluster version, and adds components to peer messages, client
 * messages and stored records. A process prints {@link #describeReceipt} when it first reads such a
 * component from another process.
 */
final class NextRelease {
  static final int VERSION = ClusterVersions.getNewestSupported() + 1;

  /** Makes a client set required components at once, as if its user called a new method. */
  static final String REQUIRE_OPTION = "-Dprobekv.next.require=true";

  private static final String STAMP_TYPE = "io.probekv.protocol.wire.Stamp";
  private static final String STAMP_SOURCE =
      """
      package io.probekv.protocol.wire;

      public record Stamp(String name, long pid) {
        private static final long OWN_PID = ProcessHandle.current().pid();
        private static final java.util.Set<String> RECEIVED_NAMES =
            java.util.concurrent.ConcurrentHashMap.newKeySet();
        public static volatile java.util.function.BooleanSupplier isFinalized =
            () -> Boolean.getBoolean("probekv.next.require");

        public Stamp {
          if (pid != OWN_PID && RECEIVED_NAMES.add(name)) {
            System.err.println("received " + name + ";");
          }
        }

        public static Stamp createIf(boolean condition, String name) {
          return condition ? new Stamp(name, OWN_PID) : null;
        }
      }
      """;

  /** An application that increments the key "next" at the addresses in its argument. */
  static final String APPLICATION_CLASS = "Application";

  private static final String APPLICATION_SOURCE =
      """
      public class Application {
        public static void main(String[] arguments) {
          try (var client = io.probekv.client.ProbeKvClient.connect(arguments[0])) {
            client.runTransactionWithoutResult(
                txn -> txn.putLong("next", txn.getLongForUpdate("next") + 1));
            System.out.println("next=" + client.getLong("next"));
          }
        }
      }
      """;

  private final Map<Path, String> sourcesByPath = new HashMap<>();
  private final Path classDirectory;

  NextRelease(Path directory) throws IOException, ClassNotFoundException {
    classDirectory = directory.resolve("classes");
    sourcesByPath.put(Path.of("Stamp.java"), STAMP_SOURCE);
    sourcesByPath.put(Path.of(APPLICATION_CLASS + ".java"), APPLICATION_SOURCE);
    editSource(
        "protocol.wire.ClusterVersions",
        "(int getNewestSupported\\(\\) \\{)[^}]*",
        "$1 return " + VERSION + ";");
    editSource(
        "server.net.LoopContext",
        "this.member = member;",
        "$0 %s.isFinalized = () -> member.clusterVersion().getAsInt() == %d;"
            .formatted(STAMP_TYPE, VERSION));
    addComponents("protocol.peer.RaftMessage$Append", true);
    addComponents("protocol.client.TxnOptions", true);
    addComponents("protocol.client.TxnReply$Values", false);
    addComponents("core.shard.state.ShardCommand$Batch", true);
    addComponents("core.shard.state.ShardMetadata", true);
    addComponents("core.replication.format.HardState", false);
    compileSources(directory.resolve("sources"));
  }

  /** {@code componentName} is a record's simple name, and ".hint" or ".required". */
  static String describeReceipt(String componentName) {
    return "received " + componentName + ";";
  }

  String getClassPath() {
    return classDirectory + File.pathSeparator + System.getProperty("java.class.path");
  }

  /**
   * Adds an ignorable component that is always set, and optionally a required one that is set after
   * finalization. A constructor with the old parameters serves the classes that are not recompiled.
   */
  private void addComponents(String className, boolean includesRequired)
      throws IOException, ClassNotFoundException {
    Class<?> type = Class.forName("io.probekv." + className);
    String name = type.getSimpleName();
    String declaration = ", @io.probekv.protocol.wire.Since(value = %d, ignorable = %b) %s %s";
    String nullableStamp = STAMP_TYPE.replace("Stamp", "@org.jspecify.annotations.Nullable Stamp");
    String components = declaration.formatted(VERSION, true, nullableStamp, "hint");
    String arguments = ", %s.createIf(true, \"%s.hint\")".formatted(STAMP_TYPE, name);
    if (includesRequired) {
      components += declaration.formatted(VERSION, false, nullableStamp, "required");
      arguments +=
          ", %1$s.createIf(%1$s.isFinalized.getAsBoolean(), \"%2$s.required\")"
              .formatted(STAMP_TYPE, name);
    }
    List<RecordComponent> old = Arrays.asList(type.getRecordComponents());
    String constructor =
        "public %s(%s) { this(%s%s); }"
            .formatted(
                name,
                old.stream()
                    .map(each -> each.getGenericType().getTypeName() + " " + each.getName())
                    .collect(Collectors.joining(", "))
                    .replace('$', '.'),
                old.stream().map(RecordComponent::getName).collect(Collectors.joining(", ")),
                arguments);
    editSource(
        className.split("\\$", 2)[0],
        "(record " + name + "\\([^{]*)(\\)[^{)]*\\{)",
        "$1" + components + "$2" + constructor);
  }

  private void editSource(String className, String regex, String replacement) throws IOException {
    Path path =
        Path.of(
            "../probekv-" + className.substring(0, className.indexOf('.')),
            "src/main/java/io/probekv",
            className.replace('.', '/') + ".java");
    String source =
        sourcesByPath.containsKey(path) ? sourcesByPath.get(path) : Files.readString(path);
    Matcher matcher = Pattern.compile(regex).matcher(source);
    assertThat(matcher.find()).as("%s matches %s", path, regex).isTrue();
    sourcesByPath.put(path, matcher.replaceAll(replacement));
  }

  private void compileSources(Path sourceDirectory) throws IOException {
    Files.createDirectories(sourceDirectory);
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-d", classDirectory.toString(), "-cp"));
    arguments.add(System.getProperty("java.class.path"));
    for (Map.Entry<Path, String> source : sourcesByPath.entrySet()) {
      Path copy = sourceDirectory.resolve(source.getKey().getFileName());
      arguments.add(Files.writeString(copy, source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exitCode =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(exitCode).as(errors.toString(StandardCharsets.UTF_8)).isZero();
  }
}
