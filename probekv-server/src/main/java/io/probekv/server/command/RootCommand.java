package io.probekv.server.command;

import io.probekv.protocol.Printable;
import io.probekv.protocol.wire.ClusterVersions;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.IVersionProvider;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.TypeConversionException;
import picocli.CommandLine.UnmatchedArgumentException;

/** The {@code probekv} command. Exit codes: 0 success, 1 failure, 2 invalid arguments. */
@Command(
    name = "probekv",
    description = "A sharded, replicated, serializable key-value store.",
    mixinStandardHelpOptions = true,
    scope = ScopeType.INHERIT,
    versionProvider = RootCommand.VersionProvider.class,
    sortOptions = false,
    usageHelpWidth = 100)
public final class RootCommand {
  /** The JDK reports these errors by their type, and puts only the path in the message. */
  private static final Map<Class<?>, String> FILE_ERROR_REASONS =
      Map.of(
          NoSuchFileException.class, "No such file or directory",
          AccessDeniedException.class, "Permission denied",
          FileAlreadyExistsException.class, "File exists",
          NotDirectoryException.class, "Not a directory");

  /** A shell or script may have reduced the two slashes after the scheme to one. */
  private static final Pattern URL_PREFIX = Pattern.compile("\\s*[A-Za-z][A-Za-z0-9+.-]+:/");

  private RootCommand() {}

  public static CommandLine createCommandLine(List<Class<?>> subcommands) {
    CommandLine parser = new CommandLine(new RootCommand());
    subcommands.forEach(parser::addSubcommand);
    return parser
        .registerConverter(Path.class, RootCommand::parseLocalPath)
        .setCaseInsensitiveEnumValuesAllowed(true)
        .setExpandAtFiles(false)
        .setExecutionStrategy(RootCommand::executeCommand)
        .setParameterExceptionHandler((error, arguments) -> reportInvalidArguments(error))
        .setExecutionExceptionHandler(
            (error, command, parseResult) -> reportFailure(error, command));
  }

  /** {@link Path#of} would take a URL for a relative path, whose first directory is "s3:". */
  private static Path parseLocalPath(String text) {
    if (URL_PREFIX.matcher(text).lookingAt()) {
      throw new TypeConversionException(
          "'%s' is a URL, and only local paths are supported; write './%s' for a local path"
              .formatted(text, text));
    }
    return Path.of(text);
  }

  /** The JVM replaces each byte of an argument that its locale cannot decode by U+FFFD. */
  private static int executeCommand(ParseResult parsed) {
    for (String argument : parsed.originalArgs()) {
      if (argument.indexOf(0xFFFD) >= 0) {
        throw new ParameterException(
            parsed.commandSpec().commandLine(),
            "argument '%s' is not valid in the locale's character set, %s"
                .formatted(argument, System.getProperty("native.encoding")));
      }
    }
    return new CommandLine.RunLast().execute(parsed);
  }

  private static int reportInvalidArguments(ParameterException error) {
    CommandLine command = error.getCommandLine();
    printError(command, error.getMessage());
    UnmatchedArgumentException.printSuggestions(error, command.getErr());
    command.getErr().println("See '" + command.getCommandSpec().qualifiedName() + " --help'.");
    return ExitCode.USAGE;
  }

  private static int reportFailure(Exception error, CommandLine command) {
    LoggerFactory.getLogger(RootCommand.class).debug("Command failed", error);
    printError(command, describeFailure(error));
    return error instanceof IllegalArgumentException ? ExitCode.USAGE : ExitCode.SOFTWARE;
  }

  private static String describeFailure(Exception error) {
    String message = error.getMessage();
    if (message == null) {
      return error.toString();
    }
    if (error instanceof FileSystemException fileError && fileError.getReason() == null) {
      return message
          + ": "
          + FILE_ERROR_REASONS.getOrDefault(error.getClass(), error.getClass().getSimpleName());
    }
    return message;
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
