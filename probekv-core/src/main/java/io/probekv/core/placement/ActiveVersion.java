package io.probekv.core.placement;

import io.probekv.protocol.cluster.ReleaseInfo;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The highest cluster version that a server process knows to be finalized. Any thread may read it.
 *
 * <p>A finalization is never undone, so the server accepts a higher version from any other server.
 */
public final class ActiveVersion {
  private final ReleaseInfo release;
  private final IntConsumer saveVersion;
  private final Consumer<String> stopServer;
  private volatile int clusterVersion;

  /**
   * Starts at the saved {@code clusterVersion}, which {@code release} supports.
   *
   * @param saveVersion stores a higher version, and returns when it is durable
   * @param stopServer ends the process with a message, because {@code release} is too old
   */
  public ActiveVersion(
      ReleaseInfo release,
      int clusterVersion,
      IntConsumer saveVersion,
      Consumer<String> stopServer) {
    this.release = release;
    this.clusterVersion = clusterVersion;
    this.saveVersion = saveVersion;
    this.stopServer = stopServer;
  }

  /** Returns the version of a cluster that lives only in this process. */
  public static ActiveVersion createNewest() {
    ReleaseInfo release = ReleaseInfo.getCurrent();
    return new ActiveVersion(release, release.newestVersion(), version -> {}, message -> {});
  }

  public ReleaseInfo getRelease() {
    return release;
  }

  public int getClusterVersion() {
    return clusterVersion;
  }

  /**
   * Runs on loop 0. The version is saved first, so that a binary that is too old refuses the data
   * directory before this server originates anything that the version allows.
   */
  public void raiseTo(int finalizedVersion) {
    if (finalizedVersion <= clusterVersion) {
      return;
    }
    saveVersion.accept(finalizedVersion);
    String error = release.checkVersion(finalizedVersion);
    if (error == null) {
      clusterVersion = finalizedVersion;
    } else {
      stopServer.accept(error);
    }
  }
}
