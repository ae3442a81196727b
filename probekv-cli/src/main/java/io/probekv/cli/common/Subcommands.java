package io.probekv.cli.common;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Runs a {@code probekv} command in another JVM. */
public final class Subcommands {
  private Subcommands() {}

  public static ProcessBuilder createProcess(List<String> jvmOptions, String... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.add("io.probekv.cli.Main");
    command.addAll(List.of(arguments));
    ProcessBuilder builder = new ProcessBuilder(command);
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }
}
