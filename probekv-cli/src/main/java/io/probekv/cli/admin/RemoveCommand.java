package io.probekv.cli.admin;

import io.probekv.protocol.cluster.ServerState;
import java.io.IOException;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeoutException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** {@code probekv remove}. */
@Command(
    name = "remove",
    description =
        "Move all replicas off a running or dead server, then delete it from the cluster. Cannot be cancelled.")
public final class RemoveCommand implements Callable<Integer> {
  @Mixin EvacuationOptions evacuation = new EvacuationOptions();

  @Override
  public Integer call() throws IOException, InterruptedException, TimeoutException {
    evacuation.evacuateServer(ServerState.REMOVING);
    return 0;
  }
}
