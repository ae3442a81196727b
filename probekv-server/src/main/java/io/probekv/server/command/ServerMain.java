package io.probekv.server.command;

import io.probekv.transport.HostResolver;
import java.util.List;

/** The entry point of {@code probekv server}. It needs only the jars in this jar's manifest. */
public final class ServerMain {
  private ServerMain() {}

  public static void main(String[] arguments) {
    HostResolver.shortenJvmCache();
    System.exit(RootCommand.createCommandLine(List.of(ServerCommand.class)).execute(arguments));
  }
}
