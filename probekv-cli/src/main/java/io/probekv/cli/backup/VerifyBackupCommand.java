package io.probekv.cli.backup;

import io.probekv.backup.BackupVerifier;
import io.probekv.backup.S3Location;
import io.probekv.cli.common.TlsOptions;
import io.probekv.client.ProbeKvClient;
import io.probekv.protocol.backup.BackupJob;
import io.probekv.protocol.backup.RestoreOptions;
import io.probekv.server.backup.ObjectStoreOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Reads a whole backup: by itself, or through the servers of a cluster. */
@Command(
    name = "verify-backup",
    description = "Check a backup's checksums and completeness, and print its restorable range.")
public final class VerifyBackupCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "PATH",
      converter = BackupPathConverter.class,
      description = "The backup file or directory, or s3://BUCKET/PREFIX.")
  String path = "";

  @Option(
      names = "--connect",
      paramLabel = "HOST:PORT",
      description = "Have the servers of this cluster read an s3:// backup.")
  @Nullable String addresses;

  @Mixin TlsOptions tls = new TlsOptions();
  @Mixin ObjectStoreOptions objectStore = new ObjectStoreOptions();
  @Spec CommandSpec spec = CommandSpec.create();

  @Override
  public Integer call() throws IOException, InterruptedException {
    BackupJob.Spec job =
        ClusterAccess.createJobSpec(
            BackupJob.Kind.VERIFICATION, path, objectStore, 0, RestoreOptions.DEFAULT);
    PrintWriter output = spec.commandLine().getOut();
    if (job != null && addresses != null) {
      try (ProbeKvClient client = ProbeKvClient.connect(addresses, tls.createClientOptions())) {
        output.println(new JobClient(client, spec.commandLine().getErr()).runJob(job));
      }
    } else if (job == null) {
      BackupVerifier.verifyPath(Path.of(path), output);
    } else {
      verifyObjects(S3Location.parseLocation(path));
    }
    return 0;
  }

  private void verifyObjects(S3Location location) throws IOException, InterruptedException {
    URI endpoint = objectStore.parseEndpoint();
    if (endpoint == null) {
      throw new IllegalArgumentException(
          location + " needs --s3-endpoint, or --connect to use that of a cluster");
    }
    BackupVerifier.verifyObjects(
        endpoint, location, objectStore.checkKeyFile(), spec.commandLine().getOut());
  }
}
