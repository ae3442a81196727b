package io.probekv.backup;

import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import io.probekv.protocol.backup.RangeTask;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/**
 * A local file or directory, which this process restores.
 *
 * @param output receives the summary of the backup, and {@code messages} the progress
 */
public record FileSource(
    ProbeKvClient client,
    Path path,
    Key prefix,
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
  public void loadRanges(
      BackupIndex index,
      long timestamp,
      long ownerId,
      List<Integer> rangeIndexes,
      Consumer<RangeTask.Result> onLoaded)
      throws IOException, InterruptedException {
    try (RestorePoint point =
        new RestorePoint(
            index,
            timestamp,
            prefix,
            rangeIndexes,
            RestorePoint.MAX_BUFFERED_BYTES,
            temporaryDirectory)) {
      ProgressReporter progress = new ProgressReporter(messages, "Restoring", rangeIndexes.size());
      SlotRanges.countKeys(
          rangeIndexes,
          threadCount,
          new RangeLoader(client, point, ownerId, progress::recordKeys)::loadRange,
          onLoaded.andThen(result -> progress.recordFinishedRange()));
    }
  }
}
