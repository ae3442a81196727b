package io.probekv.protocol.wire;

import java.util.Objects;

/**
 * The cluster versions that this binary supports. A cluster version names the messages and stored
 * formats that servers may write. Only {@code probekv upgrade finalize} raises it.
 *
 * <p>The bounds are methods, so that a test can replace this class without recompiling others.
 */
public final class ClusterVersions {
  /** The version of all data up to release 1.0.0. A server raises it at its start. */
  public static final int FIRST = 1;

  /** The version of release 1.1.0. */
  public static final int SECOND = 2;

  /** The version of release 1.2.0. */
  public static final int THIRD = 3;

  /** The version of release 1.3.0. */
  public static final int FOURTH = 4;

  private ClusterVersions() {}

  public static String getReleaseName() {
    return Objects.requireNonNullElse(
        ClusterVersions.class.getPackage().getImplementationVersion(), "(unpackaged)");
  }

  /** Must not exceed the previous release's {@link #getNewestSupported}. */
  public static int getOldestSupported() {
    return SECOND;
  }

  public static int getNewestSupported() {
    return FOURTH;
  }
}
