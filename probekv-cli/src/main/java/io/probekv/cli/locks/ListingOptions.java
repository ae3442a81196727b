package io.probekv.cli.locks;

import io.probekv.server.command.OptionChecks;
import picocli.CommandLine.Option;

/** The output options of the commands that list transactions, locks or deadlocks. */
final class ListingOptions {
  @Option(names = "--json", description = "Print one JSON object.")
  boolean isJson;

  @Option(
      names = "--limit",
      paramLabel = "N",
      description = "Show at most N entries (default: ${DEFAULT-VALUE}).")
  private int limit;

  ListingOptions(int defaultLimit) {
    limit = defaultLimit;
  }

  /** Returns {@code --limit}, or throws unless it is from 1 to {@code maximum}. */
  int getLimit(int maximum) {
    OptionChecks.requireRange("--limit", limit, 1, maximum);
    return limit;
  }
}
