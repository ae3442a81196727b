package io.probekv.cli.backup;

import io.probekv.cli.ConnectOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.client.Transaction;
import io.probekv.client.TransactionOptions;
import io.probekv.protocol.Key;
import io.probekv.protocol.Limits;
import io.probekv.protocol.Printable;
import io.probekv.protocol.client.TxnReply;
import io.probekv.server.storage.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Copies one snapshot of the whole cluster to a file. */
@Command(
    name = "backup",
    description = "Write a transactionally consistent backup of a running cluster.")
public final class BackupCommand implements Callable<Integer> {
  private static final int MAX_ATTEMPTS = 10;
  private static final Duration RETRY_TIMEOUT = Duration.ofDays(1);
  @Mixin ConnectOptions connection = new ConnectOptions();

  @Parameters(paramLabel = "FILE", description = "The backup file to create. It must not exist.")
  Path file = Path.of("");

  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException {
    Path directory = file.toAbsolutePath().getParent();
    if (Files.exists(file)) {
      throw new IllegalArgumentException("backup file " + file + " already exists");
    }
    if (directory == null || !Files.isDirectory(directory)) {
      throw new IllegalArgumentException("directory " + directory + " does not exist");
    }
    Path partialFile = Files.createTempFile(directory, file.getFileName() + ".", ".partial");
    partialFile.toFile().deleteOnExit();
    PrintWriter progressOutput = spec.commandLine().getErr();
    try (ProbeKvClient client = connection.connectClient()) {
      TransactionOptions options =
          TransactionOptions.READ_ONLY
              .withLabel("backup")
              .withMaxAttempts(MAX_ATTEMPTS)
              .withRetryTimeout(RETRY_TIMEOUT)
              .withAbortListener(
                  error ->
                      progressOutput.println(
                          "Backup attempt failed: "
                              + Printable.escapeText(String.valueOf(error.getMessage()))));
      long keyCount =
          client.runTransaction(
              options,
              transaction ->
                  writeSnapshot(
                      transaction,
                      client.getClusterMap().clusterId(),
                      partialFile,
                      progressOutput));
      DurableFiles.moveAtomically(partialFile, file);
      spec.commandLine()
          .getOut()
          .printf(
              Locale.ROOT,
              "Backed up %,d keys (%,d bytes) to %s%n",
              keyCount,
              Files.size(file),
              file);
    } finally {
      Files.deleteIfExists(partialFile);
    }
    return 0;
  }

  private static long writeSnapshot(
      Transaction transaction, long clusterId, Path partialFile, PrintWriter progressOutput) {
    long startedAtMs = System.currentTimeMillis();
    ProgressReporter progress = new ProgressReporter(progressOutput, "Backing up", 0);
    try (BackupWriter writer = new BackupWriter(partialFile)) {
      for (byte[] cursor = {}; cursor != null; ) {
        TxnReply.Page page = transaction.scanPage(Key.of(""), cursor, Limits.MAX_SCAN_PAGE_KEYS);
        writer.writeBlock(new BackupBlock.Entries(page.entries()));
        progress.recordEntries(page.entries());
        cursor = page.nextCursor();
      }
      writer.writeBlock(new BackupBlock.Trailer(clusterId, startedAtMs, progress.getKeyCount()));
      return progress.getKeyCount();
    } catch (IOException e) {
      throw new UncheckedIOException("cannot write " + partialFile + ": " + e.getMessage(), e);
    }
  }
}
