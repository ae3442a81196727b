package io.probekv.cli;

import io.probekv.cli.admin.AcceptLossCommand;
import io.probekv.cli.admin.DrainCommand;
import io.probekv.cli.admin.InitCommand;
import io.probekv.cli.admin.RemoveCommand;
import io.probekv.cli.admin.SplitCommand;
import io.probekv.cli.admin.TransferLeaderCommand;
import io.probekv.cli.admin.TrustDiskCommand;
import io.probekv.cli.admin.UpgradeCommand;
import io.probekv.cli.backup.BackupCommand;
import io.probekv.cli.backup.BackupJobsCommand;
import io.probekv.cli.backup.RestoreCommand;
import io.probekv.cli.backup.VerifyBackupCommand;
import io.probekv.cli.bench.BenchCommand;
import io.probekv.cli.bench.DemoCommand;
import io.probekv.cli.check.CheckCommand;
import io.probekv.cli.cluster.ClusterCommand;
import io.probekv.cli.feed.ChangesCommand;
import io.probekv.cli.feed.FeedCommand;
import io.probekv.cli.feed.StandbyCommand;
import io.probekv.cli.locks.ContentionCommand;
import io.probekv.cli.locks.DeadlocksCommand;
import io.probekv.cli.locks.KillCommand;
import io.probekv.cli.locks.LocksCommand;
import io.probekv.cli.locks.SlowLogCommand;
import io.probekv.cli.locks.TransactionsCommand;
import io.probekv.cli.snapshot.SnapshotCommand;
import io.probekv.cli.status.StatusCommand;
import io.probekv.server.command.RootCommand;
import io.probekv.server.command.ServerCommand;
import io.probekv.transport.HostResolver;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.HelpCommand;

/** The entry point with every command. */
public final class Main {
  private Main() {}

  public static void main(String[] arguments) {
    HostResolver.shortenJvmCache();
    System.exit(createCommandLine().execute(arguments));
  }

  public static CommandLine createCommandLine() {
    return RootCommand.createCommandLine(
        List.of(
            DemoCommand.class,
            ClusterCommand.class,
            ServerCommand.class,
            BenchCommand.class,
            CheckCommand.class,
            StatusCommand.class,
            LocksCommand.class,
            ContentionCommand.class,
            SlowLogCommand.class,
            TransactionsCommand.class,
            KillCommand.class,
            DeadlocksCommand.class,
            CertificatesCommand.class,
            InitCommand.class,
            DrainCommand.class,
            RemoveCommand.class,
            SplitCommand.class,
            TransferLeaderCommand.class,
            UpgradeCommand.class,
            TrustDiskCommand.class,
            AcceptLossCommand.class,
            SnapshotCommand.class,
            FeedCommand.class,
            ChangesCommand.class,
            StandbyCommand.class,
            BackupCommand.class,
            VerifyBackupCommand.class,
            RestoreCommand.class,
            BackupJobsCommand.class,
            HelpCommand.class));
  }
}
