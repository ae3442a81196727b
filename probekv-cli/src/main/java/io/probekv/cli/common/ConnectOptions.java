package io.probekv.cli.common;

import io.probekv.client.ClientOptions;
import io.probekv.client.ProbeKvClient;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that connects to a running cluster. */
public final class ConnectOptions {
  @Option(
      names = "--connect",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Addresses of one or more servers.")
  List<String> addresses = new ArrayList<>();

  @Mixin TlsOptions tls = new TlsOptions();

  public List<String> getAddresses() {
    return addresses.stream().map(String::strip).toList();
  }

  public ClientOptions createClientOptions() {
    return tls.createClientOptions();
  }

  public ProbeKvClient connectClient() {
    return ProbeKvClient.connect(String.join(",", getAddresses()), createClientOptions());
  }
}
