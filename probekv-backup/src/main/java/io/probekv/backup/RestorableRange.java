package io.probekv.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** The timestamps to which a backup can be restored, both inclusive. */
public record RestorableRange(long earliestTimestamp, long latestTimestamp) {
  /** Returns the range that a continuous backup claims, without checking its data; or null. */
  public static @Nullable RestorableRange findInManifest(Path directory) throws IOException {
    if (!Files.exists(directory.resolve(Manifest.FILE_NAME))) {
      return null;
    }
    BackupState state = Manifest.readFrom(directory).state();
    return state.isRestorable()
        ? new RestorableRange(state.getEarliestTimestamp(), state.resolvedTimestamp())
        : null;
  }
}
