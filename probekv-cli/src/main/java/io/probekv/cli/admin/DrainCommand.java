package io.probekv.cli.admin;

import io.probekv.protocol.cluster.ServerState;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv drain}. */
@Command(name = "drain", description = "Move all replicas off a server, which stays a member.")
public final class DrainCommand implements Callable<Integer> {
  @Mixin EvacuationOptions evacuation = new EvacuationOptions();

  @Option(names = "--cancel", description = "Let the server hold replicas again.")
  boolean isCancellation;

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    if (isCancellation) {
      evacuation.setState(ServerState.ACTIVE);
    } else {
      evacuation.evacuateServer(ServerState.DRAINING);
    }
    return 0;
  }
}
