package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The requests of the store, against scripted replies on the loopback address. */
final class S3ObjectStoreTest {
  private static final byte[] CONTENTS = {1};
  private static final List<String> CREDENTIAL_PROPERTIES =
      List.of("aws.accessKeyId", "aws.secretAccessKey");

  private record Response(int status, String body) {}

  private final Queue<Response> responses = new ConcurrentLinkedQueue<>();
  private final List<Headers> requests = new CopyOnWriteArrayList<>();
  private final JobContext job = new JobContext();
  private Duration stopTimeout = Duration.ofMinutes(1);
  private HttpServer server;
  private S3ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    CREDENTIAL_PROPERTIES.forEach(name -> System.setProperty(name, "test"));
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          requests.add(exchange.getRequestHeaders());
          Response response = responses.remove();
          byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
          exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
          exchange.getResponseBody().write(body);
          exchange.close();
        });
    server.start();
    store =
        new S3ObjectStore(
            URI.create("http://127.0.0.1:" + server.getAddress().getPort()),
            S3Location.parseLocation("s3://bucket/backup"),
            Duration.ofSeconds(30),
            message -> job.recordRetry(message, stopTimeout));
  }

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
    CREDENTIAL_PROPERTIES.forEach(System::clearProperty);
  }

  @Test
  void conditionalUploadHasAChecksumAndLeavesAnExistingObject() throws IOException {
    addError(412, "PreconditionFailed");

    store.putObjectIfAbsent("header", CONTENTS);

    assertThat(requests).hasSize(1);
    assertThat(requests.get(0).getFirst("If-None-Match")).isEqualTo("*");
    assertThat(requests.get(0).getFirst("Content-MD5")).isEqualTo("VaVACK0bpYmqIQ0mKcHfQQ==");
  }

  @Test
  void storeWithoutConditionalWritesGetsAPlainUpload() throws IOException {
    addError(501, "NotImplemented");
    addError(404, "NoSuchKey");
    responses.add(new Response(200, ""));

    store.putObjectIfAbsent("header", CONTENTS);

    assertThat(requests).hasSize(3);
    assertThat(requests.get(2).getFirst("If-None-Match")).isNull();
  }

  @Test
  void repliesWithoutTheirBodiesAreRepeated() throws IOException {
    responses.add(new Response(200, ""));
    responses.add(
        new Response(
            200,
            "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>backup/ranges/001</Key></Contents></ListBucketResult>"));
    responses.add(new Response(404, ""));
    addError(404, "NoSuchKey");

    assertThat(store.listObjects("ranges")).containsExactly("001");
    assertThat(store.getObject("header")).isNull();
  }

  @Test
  void stoppedJobRepeatsAnUploadUntilItsTimeoutAndThenNamesTheCause() throws IOException {
    job.requestStop();
    addError(503, "SlowDown");
    responses.add(new Response(200, ""));
    store.putObject("head", CONTENTS);

    stopTimeout = Duration.ZERO;
    addError(503, "SlowDown");

    assertThatThrownBy(() -> store.putObject("head", CONTENTS))
        .hasMessageContainingAll("the job was stopped", "HTTP 503");
  }

  private void addError(int status, String code) {
    responses.add(new Response(status, "<Error><Code>" + code + "</Code></Error>"));
  }
}
