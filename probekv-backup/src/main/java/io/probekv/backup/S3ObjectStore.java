package io.probekv.backup;

import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.auth.credentials.DefaultCredentialsProvider;
import software.amazon.awssdk.awscore.retry.AwsRetryStrategy;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.checksums.RequestChecksumCalculation;
import software.amazon.awssdk.core.checksums.ResponseChecksumValidation;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.http.urlconnection.UrlConnectionHttpClient;
import software.amazon.awssdk.regions.Region;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.utils.Md5Utils;

/** An {@link ObjectStore} on the AWS SDK, which repeats each request through an outage. */
final class S3ObjectStore implements ObjectStore {
  /** It exceeds an object with one block of the largest size. */
  private static final int MAX_OBJECT_BYTES = BackupBlock.MAX_BYTES + (32 << 20);

  private static final Duration SOCKET_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration ATTEMPT_TIMEOUT = Duration.ofMinutes(5);
  private static final long MAX_RETRY_DELAY_MS = 2000;
  private static final Set<Integer> TRANSIENT_STATUS_CODES = Set.of(408, 409, 429);
  private static final Set<String> TRANSIENT_ERROR_CODES = Set.of("RequestTimeout", "BadDigest");

  /** Learns of each failure that is followed by another attempt. It may throw to end them. */
  interface RetryListener {
    void onRetry(String message) throws IOException;
  }

  private interface Request<T> {
    T send() throws IOException;
  }

  private final URI endpoint;
  private final S3Location location;
  private final Duration outageTimeout;
  private final RetryListener listener;
  private final DefaultCredentialsProvider credentials =
      DefaultCredentialsProvider.builder().build();
  private final S3Client client;

  S3ObjectStore(URI endpoint, S3Location location, Duration outageTimeout, RetryListener listener) {
    this.endpoint = endpoint;
    this.location = location;
    this.outageTimeout = outageTimeout;
    this.listener = listener;
    try {
      credentials.resolveCredentials();
    } catch (SdkException e) {
      credentials.close();
      throw new IllegalStateException(
          "found no AWS credentials for "
              + endpoint
              + "; set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or another standard source",
          e);
    }
    client =
        S3Client.builder()
            .endpointOverride(endpoint)
            .forcePathStyle(true)
            .region(findRegion())
            .credentialsProvider(credentials)
            .httpClientBuilder(UrlConnectionHttpClient.builder().socketTimeout(SOCKET_TIMEOUT))
            // Each object has its own checksum, and not every store knows the SDK's.
            .requestChecksumCalculation(RequestChecksumCalculation.WHEN_REQUIRED)
            .responseChecksumValidation(ResponseChecksumValidation.WHEN_REQUIRED)
            .overrideConfiguration(
                overrides ->
                    overrides
                        .retryStrategy(AwsRetryStrategy.doNotRetry())
                        .apiCallAttemptTimeout(ATTEMPT_TIMEOUT))
            .build();
  }

  /** The SDK's own search would ask the instance's metadata service. */
  private static Region findRegion() {
    return Stream.of("AWS_REGION", "AWS_DEFAULT_REGION")
        .map(System::getenv)
        .filter(name -> name != null && !name.isBlank())
        .findFirst()
        .map(Region::of)
        .orElse(Region.US_EAST_1);
  }

  @Override
  public byte @Nullable [] getObject(String name) throws IOException {
    return sendWithRetries("read", name, () -> Optional.ofNullable(downloadObject(name)))
        .orElse(null);
  }

  private byte @Nullable [] downloadObject(String name) throws IOException {
    try (ResponseInputStream<GetObjectResponse> input =
        client.getObject(
            request -> request.bucket(location.bucket()).key(location.prefix() + name))) {
      Long length = input.response().contentLength();
      if (length == null || length > MAX_OBJECT_BYTES) {
        input.abort();
        throw new IllegalStateException(
            location + "/" + name + " is damaged: its size is " + length);
      }
      byte[] contents = new byte[length.intValue()];
      new DataInputStream(input).readFully(contents);
      return contents;
    } catch (NoSuchKeyException e) {
      return null;
    }
  }

  @Override
  public void putObject(String name, byte[] contents) throws IOException {
    sendWithRetries("write", name, () -> uploadObject(name, contents, null));
  }

  @Override
  public void putObjectIfAbsent(String name, byte[] contents) throws IOException {
    sendWithRetries(
        "write",
        name,
        () -> {
          try {
            return uploadObject(name, contents, "*");
          } catch (S3Exception e) {
            if (e.statusCode() == HttpURLConnection.HTTP_PRECON_FAILED) {
              return false;
            }
            if (e.statusCode() == HttpURLConnection.HTTP_NOT_IMPLEMENTED) {
              return downloadObject(name) == null && uploadObject(name, contents, null);
            }
            throw e;
          }
        });
  }

  /** A bucket with Object Lock refuses an upload without a checksum. */
  private boolean uploadObject(String name, byte[] contents, @Nullable String ifNoneMatch) {
    client.putObject(
        request ->
            request
                .bucket(location.bucket())
                .key(location.prefix() + name)
                .ifNoneMatch(ifNoneMatch)
                .contentMD5(Md5Utils.md5AsBase64(contents)),
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(contents), contents.length, "application/octet-stream"));
    return true;
  }

  @Override
  public List<String> listObjects(String directory) throws IOException {
    String prefix = location.prefix() + directory + "/";
    List<String> names = new ArrayList<>();
    String nextToken = null;
    do {
      String token = nextToken;
      ListObjectsV2Response page =
          sendWithRetries("list", directory, () -> listPage(prefix, token));
      page.contents().forEach(object -> names.add(object.key().substring(prefix.length())));
      nextToken = page.isTruncated() ? page.nextContinuationToken() : null;
    } while (nextToken != null);
    return names;
  }

  /** The SDK reads a reply whose body is missing as an empty page. */
  private ListObjectsV2Response listPage(String prefix, @Nullable String token) throws IOException {
    ListObjectsV2Response page =
        client.listObjectsV2(
            request -> request.bucket(location.bucket()).prefix(prefix).continuationToken(token));
    if (page.isTruncated() == null
        || (page.isTruncated() && page.nextContinuationToken() == null)) {
      throw new IOException("the reply is incomplete");
    }
    return page;
  }

  private <T> T sendWithRetries(String verb, String name, Request<T> request) throws IOException {
    long deadlineNanos = System.nanoTime() + outageTimeout.toNanos();
    for (long delayMs = 50; ; delayMs = Math.min(MAX_RETRY_DELAY_MS, 2 * delayMs)) {
      try {
        return request.send();
      } catch (SdkException | IOException | UncheckedIOException e) {
        String message =
            "cannot "
                + verb
                + " "
                + location
                + "/"
                + name
                + " at "
                + endpoint
                + ": "
                + describeFailure(e);
        if (!isTransient(e) || System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(message, e);
        }
        listener.onRetry("Waiting for the object store: " + message);
      }
      try {
        Thread.sleep(delayMs);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new InterruptedIOException("interrupted while waiting for " + endpoint);
      }
    }
  }

  private static boolean isTransient(Exception failure) {
    if (!(failure instanceof S3Exception refusal)) {
      return true;
    }
    String code = refusal.awsErrorDetails() == null ? null : refusal.awsErrorDetails().errorCode();
    return refusal.statusCode() >= 500
        || TRANSIENT_STATUS_CODES.contains(refusal.statusCode())
        // Without its body, a 404 does not say whether the object or the bucket is missing.
        || (code == null
            ? refusal.statusCode() == HttpURLConnection.HTTP_NOT_FOUND
            : TRANSIENT_ERROR_CODES.contains(code));
  }

  private static String describeFailure(Exception failure) {
    if (failure instanceof S3Exception refusal && refusal.awsErrorDetails() != null) {
      return "HTTP "
          + refusal.statusCode()
          + " "
          + refusal.awsErrorDetails().errorCode()
          + ": "
          + refusal.awsErrorDetails().errorMessage();
    }
    Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
    return Objects.requireNonNullElse(cause.getMessage(), cause.toString());
  }

  @Override
  public void close() {
    client.close();
    credentials.close();
  }
}
