package io.probekv.backup;

import java.io.IOException;
import java.io.OutputStream;
import org.jspecify.annotations.Nullable;

/** A backup to a stream, which cannot be resumed. */
public final class StreamDestination extends BackupDestination {
  private final OutputStream output;

  public StreamDestination(String name, OutputStream output) {
    super(name);
    this.output = output;
  }

  @Override
  @Nullable BackupState resumeBackup() {
    return null;
  }

  @Override
  void startBackup(BackupBlock.Header header) throws IOException {
    setOutput(BackupState.createEmpty(header), BackupWriter.startFile(output, header));
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
