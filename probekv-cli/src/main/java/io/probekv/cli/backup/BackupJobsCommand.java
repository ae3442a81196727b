package io.probekv.cli.backup;

import io.probekv.backup.S3Location;
import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.JsonOutput;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Printable;
import io.probekv.protocol.backup.BackupJob;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code probekv backup-jobs}. */
@Command(
    name = "backup-jobs",
    description = "List or stop the s3:// backups and restores that the servers run.")
public final class BackupJobsCommand implements Callable<Integer> {
  @Mixin ConnectOptions connection = new ConnectOptions();

  @Option(
      names = "--stop",
      paramLabel = "s3://BUCKET/PREFIX",
      description =
          "Stop the jobs on this backup. A continuous backup first saves every acknowledged commit.")
  @Nullable String stoppedLocation;

  @Option(names = "--json", description = "Print one line of JSON.")
  boolean printsJson;

  @Spec CommandSpec spec = CommandSpec.create();

  /** One job. Only a continuous backup that can be restored has a {@code savedTimestamp}. */
  record Report(
      String kind, String location, String state, String message, @Nullable Long savedTimestamp) {
    static Report fromJob(BackupJob job) {
      BackupJob.Status status = job.status();
      return new Report(
          job.spec().kind().name().toLowerCase(Locale.ROOT),
          job.spec().location(),
          status.state().name().toLowerCase(Locale.ROOT),
          status.message(),
          status.savedTimestamp() == 0 ? null : status.savedTimestamp());
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    String location =
        stoppedLocation == null ? null : S3Location.parseLocation(stoppedLocation).toString();
    try (ProbeKvClient client = connection.connectClient()) {
      JobClient jobs = new JobClient(client, spec.commandLine().getErr());
      List<BackupJob> listed = location == null ? jobs.listJobs() : stopJobs(jobs, location);
      printJobs(listed.stream().map(Report::fromJob).toList());
      boolean hasUnsavedCommits =
          listed.stream()
              .anyMatch(
                  job ->
                      job.spec().kind() == BackupJob.Kind.CONTINUOUS_BACKUP
                          && job.status().state() == BackupJob.State.FAILED);
      return location != null && hasUnsavedCommits ? 1 : 0;
    }
  }

  private static List<BackupJob> stopJobs(JobClient jobs, String location)
      throws InterruptedException {
    List<BackupJob> stopped = new ArrayList<>();
    for (BackupJob job : jobs.listJobs()) {
      if (!job.hasEnded() && job.spec().location().equals(location)) {
        stopped.add(jobs.stopJob(job.id()));
      }
    }
    if (stopped.isEmpty()) {
      throw new IllegalStateException("no job is running on " + location);
    }
    return stopped;
  }

  private void printJobs(List<Report> reports) throws IOException {
    PrintWriter output = spec.commandLine().getOut();
    if (printsJson) {
      JsonOutput.printValue(Map.of("jobs", reports));
    } else if (reports.isEmpty()) {
      output.println("The cluster has no jobs.");
    } else {
      reports.forEach(
          report ->
              output.println(
                  Printable.escapeText(
                      report.kind()
                          + " "
                          + report.location()
                          + " "
                          + report.state()
                          + ": "
                          + report.message())));
    }
  }
}
