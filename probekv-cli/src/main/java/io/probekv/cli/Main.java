package io.probekv.cli;

import io.probekv.cli.admin.AcceptLossCommand;
import io.probekv.cli.admin.DrainCommand;
import io.probekv.cli.admin.InitCommand;
import io.probekv.cli.admin.RemoveCommand;
import io.probekv.cli.admin.SplitCommand;
import io.probekv.cli.admin.TrustDiskCommand;
import io.probekv.cli.admin.UpgradeCommand;
import io.probekv.cli.backup.BackupCommand;
import io.probekv.cli.backup.RestoreCommand;
import io.probekv.cli.backup.VerifyBackupCommand;
import io.probekv.cli.bench.BenchCommand;
import io.probekv.cli.bench.DemoCommand;
import io.probekv.cli.check.CheckCommand;
import io.probekv.cli.cluster.ClusterCommand;
import io.probekv.cli.feed.ChangesCommand;
import io.probekv.cli.feed.FeedCommand;
import io.probekv.cli.locks.ContentionCommand;
import io.probekv.cli.locks.DeadlocksCommand;
import io.probekv.cli.locks.KillCommand;
import io.probekv.cli.locks.LocksCommand;
import io.probekv.cli.locks.TransactionsCommand;
import io.probekv.cli.status.StatusCommand;
import io.probekv.protocol.Printable;
import io.probekv.protocol.wire.ClusterVersions;
import java.nio.file.FileSystemException;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.HelpCommand;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code probekv} command. Exit codes: 0 success, 1 failure, 2 invalid arguments. */
@Command(
    name = "probekv",
    description = "A sharded, replicated, serializable key-value store.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = Main.VersionProvider.class,
    sortOptions = false,
    usageHelpWidth = 100,
    subcommands = {
      DemoCommand.class,
      ClusterCommand.class,
      ServerCommand.class,
      BenchCommand.class,
      CheckCommand.class,
      StatusCommand.class,
      LocksCommand.class,
      ContentionCommand.class,
      TransactionsCommand.class,
      KillCommand.class,
      DeadlocksCommand.class,
      CertificatesCommand.class,
      InitCommand.class,
      DrainCommand.class,
      RemoveCommand.class,
      SplitCommand.class,
      UpgradeCommand.class,
      TrustDiskCommand.class,
      AcceptLossCommand.class,
      FeedCommand.class,
      ChangesCommand.class,
      BackupCommand.class,
      VerifyBackupCommand.class,
      RestoreCommand.class,
      HelpCommand.class,
    })
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    System.exit(createCommandLine().execute(arguments));
  }

  /** Returns the parser with every subcommand. */
  public static CommandLine createCommandLine() {
    return new CommandLine(new Main())
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setParameterExceptionHandler((error, arguments) -> reportInvalidArguments(error))
        .setExecutionExceptionHandler(
            (error, command, parseResult) -> reportFailure(error, command));
  }

  private static int reportInvalidArguments(ParameterException error) {
    CommandLine command = error.getCommandLine();
    printError(command, error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command) {
    LoggerFactory.getLogger(Main.class).debug("Command failed", error);
    // The message of a FileSystemException is often only a path, so its type is part of the text.
    boolean needsType = error.getMessage() == null || error instanceof FileSystemException;
    printError(command, needsType ? error.toString() : error.getMessage());
    return error instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static void printError(CommandLine command, @Nullable String message) {
    command.getErr().println("probekv: " + Printable.escapeText(String.valueOf(message)));
  }

  static final class VersionProvider implements IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {"probekv " + ClusterVersions.getReleaseName()};
    }
  }
}
