package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.Main;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;

/** The result of a {@code probekv} command that ran in this JVM. */
record CommandResult(int exitCode, String output, String errors) {
  static CommandResult runCommand(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errors = new StringWriter();
    int exitCode =
        Main.createCommandLine()
            .setOut(new PrintWriter(output))
            .setErr(new PrintWriter(errors))
            .execute(arguments);
    return new CommandResult(exitCode, output.toString(), errors.toString());
  }

  CommandResult assertExitCode(int expected) {
    assertThat(exitCode).as("exit code after: %s%s", output, errors).isEqualTo(expected);
    return this;
  }

  /** Runs a command that must succeed, and returns what it printed to {@code System.out}. */
  static String captureOutput(String... arguments) {
    PrintStream original = System.out;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
    try {
      runCommand(arguments).assertExitCode(0);
    } finally {
      System.setOut(original);
    }
    return output.toString(StandardCharsets.UTF_8);
  }
}
