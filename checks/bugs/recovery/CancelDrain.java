import io.probekv.client.ClientOptions;
import io.probekv.client.internal.Conversions;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.cluster.ServerState;
import io.probekv.transport.RequestFailedException;
import io.probekv.transport.ServerConnection;

/**
 * Sends the request of `drain --cancel` when a line arrives on stdin. Arguments: ADDRESS SERVER_ID.
 * The server must be active at the start, so that the warm-up request changes nothing.
 */
public class CancelDrain {
  private static final int MAX_ATTEMPTS = 20;

  public static void main(String[] arguments) throws Exception {
    int serverId = Integer.parseInt(arguments[1]);
    activateServer(arguments[0], serverId);
    System.out.println("READY");
    if (System.in.read() >= 0) {
      activateServer(arguments[0], serverId);
      System.out.println("CANCELLED");
    }
    System.exit(0);
  }

  private static void activateServer(String address, int serverId) throws InterruptedException {
    var options = Conversions.toConnectionOptions(ClientOptions.DEFAULT);
    for (int attempt = 1; ; attempt++) {
      try (ServerConnection connection = ServerConnection.open(address, options)) {
        connection.call(
            new ClusterRequest.SetServerState(serverId, ServerState.ACTIVE), Reply.Ok.class);
        return;
      } catch (RequestFailedException e) {
        // The drain may be moving the leadership of the placement group.
        if (attempt == MAX_ATTEMPTS) {
          throw e;
        }
        Thread.sleep(100);
      }
    }
  }
}
