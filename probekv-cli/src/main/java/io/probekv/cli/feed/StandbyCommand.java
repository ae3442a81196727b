package io.probekv.cli.feed;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.JsonOutput;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.ProbeKvException;
import io.probekv.client.TransactionOptions;
import io.probekv.client.feed.FeedCursor;
import io.probekv.client.internal.ShardControl;
import io.probekv.client.internal.StandbyAdmin;
import io.probekv.client.internal.StandbyStatus;
import io.probekv.protocol.Printable;
import io.probekv.protocol.control.WriteMode;
import io.probekv.transport.Addresses;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code probekv standby}. */
@Command(name = "standby", description = "Keep a copy of a cluster in another region.")
public final class StandbyCommand {
  private static final long PROGRESS_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(3);

  @Spec CommandSpec spec = CommandSpec.create();

  private long nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;

  /** The options of every subcommand. */
  static final class CommonOptions {
    @Mixin ConnectOptions connection = new ConnectOptions();

    @Option(names = "--json", description = "Print the resulting status as one line of JSON.")
    boolean printsJson;
  }

  @Command(
      name = "start",
      description = "Make an empty cluster follow a primary, or update the primary's addresses.")
  int startStandby(
      @Mixin CommonOptions options,
      @Option(
              names = "--source",
              required = true,
              split = ",",
              paramLabel = "HOST:PORT",
              description = "Addresses of the primary, as the standby's servers reach them.")
          List<String> sources,
      @Option(names = "--no-wait", description = "Do not wait until the standby has caught up.")
          boolean skipsWait)
      throws IOException {
    List<String> addresses = sources.stream().map(String::strip).toList();
    addresses.forEach(Addresses::parseAddress);
    return runOperation(
        options,
        admin ->
            admin
                .start(String.join(",", addresses), new SecureRandom().nextLong() | 1)
                .thenCompose(
                    status ->
                        skipsWait
                            ? CompletableFuture.completedFuture(status)
                            : admin.awaitCatchUp()));
  }

  @Command(name = "status", description = "Show a standby's state and lag.")
  int printStatus(@Mixin CommonOptions options) throws IOException {
    return runOperation(options, StandbyAdmin::fetchStatus);
  }

  @Command(
      name = "promote",
      description = "Fence the primary, apply its last commits, and let the standby accept writes.")
  int promoteStandby(
      @Mixin CommonOptions options,
      @Option(
              names = "--allow-loss",
              description =
                  "If the primary is down or cut off, lose the commits that the standby lacks, and fence it when it returns.")
          boolean allowsLoss,
      @Option(
              names = "--no-fence",
              description =
                  "Lose the commits that the standby lacks, and leave the primary running, as for a drill.")
          boolean skipsFence)
      throws IOException {
    StandbyAdmin.PromotionMode mode =
        skipsFence
            ? StandbyAdmin.PromotionMode.NO_FENCE
            : allowsLoss
                ? StandbyAdmin.PromotionMode.ALLOW_LOSS
                : StandbyAdmin.PromotionMode.LOSSLESS;
    runOperation(options, admin -> admin.promote(mode));
    try (ProbeKvClient client = options.connection.connectClient()) {
      warnOfPartialRestore(client);
    } catch (ProbeKvException e) {
      spec.commandLine()
          .getErr()
          .println(
              "Could not check for an incomplete restore: "
                  + Printable.escapeText(String.valueOf(e.getMessage())));
    }
    return 0;
  }

  @Command(
      name = "unfence",
      description = "Let a fenced primary accept writes again. Its standby must not be in use.")
  int unfencePrimary(@Mixin CommonOptions options) throws IOException {
    return runOperation(options, admin -> admin.unfence().thenCompose(was -> admin.fetchStatus()));
  }

  private int runOperation(
      CommonOptions options, Function<StandbyAdmin, CompletableFuture<StandbyStatus>> operation)
      throws IOException {
    try (ProbeKvClient client = options.connection.connectClient()) {
      StandbyAdmin admin = new StandbyAdmin(client, this::printProgress);
      StandbyStatus status =
          ShardControl.of(client)
              .getTransport()
              .awaitResult(() -> operation.apply(admin), () -> {});
      if (options.printsJson) {
        JsonOutput.printValue(status);
      } else {
        describeStatus(status).forEach(spec.commandLine().getOut()::println);
      }
    }
    return 0;
  }

  private void warnOfPartialRestore(ProbeKvClient client) {
    client.runTransactionWithoutResult(
        TransactionOptions.READ_ONLY,
        transaction ->
            transaction.scan(
                WriteMode.RESTORE_MARKER_PREFIX.toString(),
                marker ->
                    spec.commandLine()
                        .getErr()
                        .println(
                            "Warning: the cluster has the partial data of an incomplete restore. To accept it, delete the key "
                                + Printable.escapeText(marker.key().toString()))));
  }

  private void printProgress(StandbyStatus status) {
    if (System.nanoTime() >= nextProgressNanos) {
      nextProgressNanos = System.nanoTime() + PROGRESS_INTERVAL_NANOS;
      spec.commandLine().getErr().println(String.join(" ", describeStatus(status)));
    }
  }

  private static List<String> describeStatus(StandbyStatus status) {
    List<String> lines = new ArrayList<>();
    lines.add(describeState(status));
    if (status.timestamp() != null) {
      lines.add(
          "It has the primary's commits up to timestamp %d (%s)."
              .formatted(status.timestamp(), FeedCursor.toInstant(status.timestamp())));
    }
    if (status.lagMs() != null) {
      lines.add("Lag: " + status.lagMs() + " ms.");
    }
    if (status.state() == StandbyStatus.State.PROMOTED) {
      lines.add(describeLoss(status));
    }
    status.problems().forEach(problem -> lines.add("Problem: " + problem));
    return lines.stream().map(Printable::escapeText).toList();
  }

  private static String describeState(StandbyStatus status) {
    return switch (status.state()) {
      case PRIMARY -> "The cluster is not a standby.";
      case FENCED -> "The cluster refuses writes, because a standby has fenced it.";
      case CONNECTING -> "The standby is connecting to its primary.";
      case COPYING ->
          "The standby has copied " + status.copiedPercent() + "% of " + status.source() + ".";
      case FOLLOWING -> "The standby follows " + status.source() + ".";
      case BROKEN -> "The standby can no longer follow " + status.source() + ".";
      case PROMOTING -> "The standby is taking over from " + status.source() + ".";
      case PROMOTED -> "The cluster was promoted, and accepts writes.";
    };
  }

  private static String describeLoss(StandbyStatus status) {
    if (status.lossless()) {
      return "The former primary was fenced at the promotion, and no commit was lost.";
    }
    return "The former primary is "
        + (status.sourceFenced() ? "fenced" : "NOT fenced")
        + ", and any later commit is lost. Its change feed lists those after the cursor "
        + status.cursor()
        + ".";
  }
}
