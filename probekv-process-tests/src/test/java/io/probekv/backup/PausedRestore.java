package io.probekv.backup;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.Key;
import io.probekv.protocol.backup.RangeTask;
import io.probekv.protocol.backup.RestoreOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.util.TreeSet;
import java.util.function.Consumer;

/** Restores a local backup as the command does, and calls a test between its steps. */
public final class PausedRestore implements RestoreRun.Source {
  private final ProbeKvClient client;
  private final Path file;
  private final Runnable whileVerifying;
  private final Runnable whileHalfLoaded;

  private PausedRestore(
      ProbeKvClient client, Path file, Runnable whileVerifying, Runnable whileHalfLoaded) {
    this.client = client;
    this.file = file;
    this.whileVerifying = whileVerifying;
    this.whileHalfLoaded = whileHalfLoaded;
  }

  /** {@code whileHalfLoaded} runs once the lower half of the slots is loaded. */
  public static void runRestore(
      ProbeKvClient client,
      Path file,
      String prefix,
      Runnable whileVerifying,
      Runnable whileHalfLoaded)
      throws IOException, InterruptedException {
    RestoreOptions options = new RestoreOptions("", Key.of(prefix), false, false);
    runWithOptions(client, file, options, whileVerifying, whileHalfLoaded);
  }

  /** Continues an unfinished restore of all keys, as {@code restore --resume} does. */
  public static void resumeRestore(ProbeKvClient client, Path file, Runnable whileHalfLoaded)
      throws IOException, InterruptedException {
    RestoreOptions options = new RestoreOptions("", Key.of(""), /* resumes= */ true, false);
    runWithOptions(client, file, options, () -> {}, whileHalfLoaded);
  }

  private static void runWithOptions(
      ProbeKvClient client,
      Path file,
      RestoreOptions options,
      Runnable whileVerifying,
      Runnable whileHalfLoaded)
      throws IOException, InterruptedException {
    new RestoreRun(client, ClientOptions.DEFAULT, options, 0)
        .restoreBackup(new PausedRestore(client, file, whileVerifying, whileHalfLoaded));
  }

  @Override
  public BackupIndex verifyBackup() throws IOException {
    whileVerifying.run();
    return BackupIndex.verifyBackup(file);
  }

  @Override
  public void loadRanges(RestoreRun.LoadRequest request, Consumer<RangeTask.Result> onLoaded)
      throws IOException {
    try (RestorePoint point = request.openPoint(file.getParent())) {
      RangeLoader loader = new RangeLoader(client, point, request.ownerId(), keyCount -> {});
      for (int rangeIndex : new TreeSet<>(request.rangeIndexes())) {
        if (rangeIndex == SlotRanges.COUNT / 2) {
          whileHalfLoaded.run();
        }
        onLoaded.accept(new RangeTask.Result(rangeIndex, loader.loadRange(rangeIndex)));
      }
    }
  }
}
