package io.probekv.process;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.cli.Main;
import java.io.PrintWriter;
import java.io.StringWriter;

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
}
