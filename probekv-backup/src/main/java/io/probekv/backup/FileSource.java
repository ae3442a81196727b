package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.backup.RangeTask;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.function.Consumer;

/**
 * A local file or directory, which this process loads and then compares with the cluster.
 *
 * @param output receives the summary of the backup, and {@code messages} the progress
 */
public record FileSource(
    ProbeKvClient client,
    Path path,
    int threadCount,
    Path temporaryDirectory,
    PrintWriter output,
    PrintWriter messages)
    implements RestoreRun.Source {
  @Override
  public BackupIndex verifyBackup() throws IOException {
    BackupIndex index = BackupIndex.verifyBackup(path);
    output.println(index.describeBackup());
    return index;
  }

  @Override
  public void loadRanges(RestoreRun.LoadRequest request, Consumer<RangeTask.Result> onLoaded)
      throws IOException, InterruptedException {
    try (RestorePoint point = request.openPoint(temporaryDirectory)) {
      ProgressReporter progress =
          new ProgressReporter(messages, "Restoring", request.rangeIndexes().size());
      RangeLoader loader = new RangeLoader(client, point, request.ownerId(), progress::recordKeys);
      SlotRanges.countKeys(
          request.rangeIndexes(),
          threadCount,
          rangeIndex -> loader.loadAndCompareRange(rangeIndex, request.startTimestamp(), progress),
          onLoaded.andThen(result -> progress.recordFinishedRange()));
    }
  }
}
