package io.probekv.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.transport.Addresses;
import java.io.BufferedInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/**
 * A minimal RESP2 client that can send invalid input. Status, error and integer replies keep their
 * type character.
 */
final class RespClient implements AutoCloseable {
  private final Socket socket;
  private final InputStream input;
  private String token = "";

  RespClient(String address) throws IOException {
    InetSocketAddress target = Addresses.parseAddress(address);
    socket = new Socket(target.getHostString(), target.getPort());
    socket.setTcpNoDelay(true);
    socket.setSoTimeout(30_000);
    input = new BufferedInputStream(socket.getInputStream());
  }

  /** Runs {@code TXN.BEGIN} with {@code options}, keeps the token, and returns the values. */
  List<String> beginTransaction(String options) throws IOException {
    sendCommands(("TXN.BEGIN " + options).strip());
    String header = readLine();
    assertThat(header).startsWith("*");
    token = readReply();
    return readReplies(Integer.parseInt(header.substring(1)) - 1);
  }

  String getToken() {
    return token;
  }

  /**
   * Sends {@code commands}, each a list of words separated by spaces, in one write. The word {@code
   * TOKEN} stands for the token of the latest {@link #beginTransaction}.
   */
  void sendCommands(String... commands) throws IOException {
    StringBuilder encoded = new StringBuilder();
    for (String command : commands) {
      String[] words = command.replace(" TOKEN", " " + token).split(" ", -1);
      encoded.append('*').append(words.length).append("\r\n");
      for (String word : words) {
        encoded.append('$').append(word.length()).append("\r\n").append(word).append("\r\n");
      }
    }
    sendRaw(encoded.toString());
  }

  void sendRaw(String bytes) throws IOException {
    socket.getOutputStream().write(bytes.getBytes(StandardCharsets.ISO_8859_1));
  }

  String runCommand(String command) throws IOException {
    return runPipeline(command).get(0);
  }

  List<String> runPipeline(String... commands) throws IOException {
    sendCommands(commands);
    return readReplies(commands.length);
  }

  List<String> readReplies(int count) throws IOException {
    List<String> replies = new ArrayList<>();
    for (int i = 0; i < count; i++) {
      replies.add(readReply());
    }
    return replies;
  }

  String readReply() throws IOException {
    String line = readLine();
    if (line.equals("$-1")) {
      return "nil";
    }
    if (line.startsWith("$")) {
      String value =
          new String(
              input.readNBytes(Integer.parseInt(line.substring(1))), StandardCharsets.ISO_8859_1);
      assertThat(readLine()).isEmpty();
      return value;
    }
    return line.startsWith("*")
        ? readReplies(Integer.parseInt(line.substring(1))).toString()
        : line;
  }

  boolean hasReply() throws IOException {
    return input.available() > 0;
  }

  String readLine() throws IOException {
    StringBuilder line = new StringBuilder();
    for (int next = input.read(); next != '\n'; next = input.read()) {
      if (next < 0) {
        throw new EOFException("the server closed the connection");
      }
      line.append((char) next);
    }
    return line.substring(0, line.length() - 1);
  }

  @Override
  public void close() throws IOException {
    socket.close();
  }
}
