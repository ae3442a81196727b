package io.probekv.cli.locks;

import io.probekv.cli.common.ConnectOptions;
import io.probekv.cli.common.ServerReplies;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.client.InspectReply;
import io.probekv.protocol.client.InspectRequest;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code probekv kill}. */
@Command(name = "kill", description = "Abort a transaction with KILLED, unless it is committing.")
public final class KillCommand implements Callable<Integer> {
  @Mixin ConnectOptions connect = new ConnectOptions();

  @Option(
      names = "--transaction",
      paramLabel = "ID",
      required = true,
      description = "An id that 'probekv transactions' shows.")
  String transactionId = "";

  @Override
  public Integer call() throws IOException {
    TxnId txnId = TxnId.parseText(transactionId.strip());
    ServerReplies<InspectReply.Killed> result =
        ServerReplies.queryServers(
            connect, new InspectRequest.Kill(txnId), InspectReply.Killed.class);
    InspectReply.Killed reply = result.replies().get(txnId.serverId());
    if (reply == null) {
      throw new IOException(
          "its coordinator, server "
              + txnId.serverId()
              + ", did not answer: "
              + result.errors().getOrDefault(txnId.serverId(), "it is not a member"));
    }
    switch (reply.result()) {
      case KILLED -> System.out.println("Killed transaction " + txnId + ".");
      case COMMITTING -> throw new IOException("transaction " + txnId + " is already committing");
      case NOT_OPEN -> throw new IOException("transaction " + txnId + " is not open");
    }
    return 0;
  }
}
