import io.probekv.client.ProbeKvClient;
import java.io.BufferedReader;
import java.io.InputStreamReader;

/** Deletes the snapshot that each line of stdin names, without the start-up time of a command. */
public final class SnapshotDeleter {
  public static void main(String[] arguments) {
    try (ProbeKvClient client = ProbeKvClient.connect(arguments[0])) {
      new BufferedReader(new InputStreamReader(System.in)).lines()
          .forEach(name -> System.out.println("DONE " + client.getSnapshotAdmin().delete(name)));
    }
  }
}
