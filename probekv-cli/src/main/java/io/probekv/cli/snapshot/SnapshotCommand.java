package io.probekv.cli.snapshot;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.Durations;
import io.probekv.cli.common.JsonOutput;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.SnapshotAdmin;
import io.probekv.protocol.SnapshotInfo;
import io.probekv.protocol.snapshot.SnapshotCatalog;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code probekv snapshot}. */
@Command(
    name = "snapshot",
    description = "Create, list or delete named snapshots of the whole cluster.",
    subcommands = {
      SnapshotCommand.Create.class,
      SnapshotCommand.ListAll.class,
      SnapshotCommand.Delete.class
    })
public final class SnapshotCommand {
  private SnapshotCommand() {}

  /** One snapshot in JSON. {@code dropReason} is null unless its state is {@code dropped}. */
  record Report(
      String name,
      String state,
      long timestamp,
      String time,
      String expiryTime,
      long storedBytes,
      @Nullable String dropReason) {
    static Report fromInfo(SnapshotInfo info) {
      return new Report(
          info.name(),
          info.state().name().toLowerCase(Locale.ROOT),
          info.timestamp(),
          info.getTime().toString(),
          info.getExpiryTime().toString(),
          info.storedBytes(),
          info.dropReason().isEmpty() ? null : info.dropReason());
    }
  }

  /** The options that all subcommands have. */
  abstract static class Subcommand implements Callable<Integer> {
    @Mixin ConnectOptions connection = new ConnectOptions();

    @Option(names = "--json", description = "Print one line of JSON.")
    boolean printsJson;

    @Spec CommandSpec spec = CommandSpec.create();

    <T> T callCluster(Function<SnapshotAdmin, T> call) {
      try (ProbeKvClient client = connection.connectClient()) {
        return call.apply(client.getSnapshotAdmin());
      }
    }

    int printResult(Object json, String text) throws IOException {
      if (printsJson) {
        JsonOutput.printValue(json);
      } else {
        spec.commandLine().getOut().println(text);
      }
      return 0;
    }
  }

  @Command(name = "create", description = "Take a snapshot, now or at a future time.")
  static final class Create extends Subcommand {
    @Option(
        names = "--name",
        required = true,
        paramLabel = "N",
        description = "The snapshot's name.")
    String name = "";

    @Option(
        names = "--at",
        paramLabel = "TIME",
        description = "A future ISO-8601 time, such as 2027-01-08T23:59:59Z (default: now).")
    @Nullable String time;

    @Option(
        names = "--keep",
        paramLabel = "DURATION",
        description =
            "Delete it this long after its time, such as 30m, 24h or 7d (default: ${DEFAULT-VALUE}).")
    String keep = SnapshotAdmin.DEFAULT_KEEP.toDays() + "d";

    @Override
    public Integer call() throws IOException {
      Instant instant = time == null ? null : parseTime(time);
      Duration duration = Durations.parseDuration(keep);
      if (duration == null
          || duration.isZero()
          || duration.toMillis() > SnapshotCatalog.MAX_KEEP_MS) {
        throw new IllegalArgumentException(
            "--keep '"
                + keep
                + "' is not a duration from 1s to "
                + Duration.ofMillis(SnapshotCatalog.MAX_KEEP_MS).toDays()
                + "d, such as 30m, 24h or 7d");
      }
      Report report = Report.fromInfo(callCluster(admin -> admin.create(name, instant, duration)));
      return printResult(
          report,
          "%s the snapshot %s at %s (timestamp %s). It is kept until %s."
              .formatted(
                  time == null ? "Took" : "Scheduled",
                  name,
                  report.time(),
                  report.timestamp(),
                  report.expiryTime()));
    }

    private static Instant parseTime(String text) {
      try {
        return OffsetDateTime.parse(text).toInstant();
      } catch (DateTimeParseException e) {
        throw new IllegalArgumentException(
            "--at '"
                + text
                + "' is not an ISO-8601 time with a zone offset, such as 2027-01-08T23:59:59Z",
            e);
      }
    }
  }

  @Command(name = "list", description = "List the snapshots, oldest first.")
  static final class ListAll extends Subcommand {
    @Override
    public Integer call() throws IOException {
      List<Report> reports =
          callCluster(SnapshotAdmin::list).stream().map(Report::fromInfo).toList();
      return printResult(
          Map.of("snapshots", reports),
          reports.isEmpty() ? "The cluster has no snapshots." : formatTable(reports));
    }

    private static String formatTable(List<Report> reports) {
      int nameWidth =
          reports.stream().mapToInt(report -> report.name().length()).reduce(4, Math::max);
      String format = "%-" + nameWidth + "s  %-9s  %-27s  %-27s  %s";
      StringJoiner lines = new StringJoiner(System.lineSeparator());
      lines.add(String.format(format, "NAME", "STATE", "TIME", "KEPT UNTIL", "STORED BYTES"));
      for (Report report : reports) {
        lines.add(
            String.format(
                format,
                report.name(),
                report.state(),
                report.time(),
                report.expiryTime(),
                Objects.requireNonNullElse(
                    report.dropReason(), String.format(Locale.ROOT, "%,d", report.storedBytes()))));
      }
      return lines.toString();
    }
  }

  @Command(name = "delete", description = "Delete a snapshot, or cancel a scheduled one.")
  static final class Delete extends Subcommand {
    @Option(
        names = "--name",
        required = true,
        paramLabel = "N",
        description = "The snapshot's name.")
    String name = "";

    @Override
    public Integer call() throws IOException {
      if (!callCluster(admin -> admin.delete(name))) {
        throw new IllegalStateException("the cluster has no snapshot '" + name + "'");
      }
      return printResult(Map.of("deleted", name), "Deleted the snapshot " + name + ".");
    }
  }
}
