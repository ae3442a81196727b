package io.probekv.server.net;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Limits;
import io.probekv.protocol.client.ClusterRequest;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.Request;
import io.probekv.protocol.wire.ClusterVersions;
import io.probekv.protocol.wire.Handshake;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.UnsupportedVersionException;
import io.probekv.protocol.wire.WireReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The frames that a {@link ClientConnection} has read, and the requests decoded from them. */
final class RequestQueue {
  private static final int MAX_GROUP_REQUEST_COUNT = 32;
  private static final int MAX_GROUP_BYTES = 16 << 10;

  /**
   * One byte of a list can become 50 bytes of heap. A commit has operations, grants and their keys.
   */
  private static final int MAX_REQUEST_ELEMENTS = 4 * Limits.MAX_TRANSACTION_KEYS;

  /** A request, or else the {@code refusal} of input that is none. */
  record DecodedRequest(
      long requestId, @Nullable Request request, int sizeBytes, @Nullable Runnable refusal) {}

  private final LoopContext context;
  private final BiConsumer<Long, Reply> onRefused;
  private final Consumer<MalformedMessageException> onMalformed;
  private final ArrayDeque<WireReader> frames = new ArrayDeque<>();

  /** The requests that precede {@link #frames}. */
  private final ArrayDeque<DecodedRequest> decodedRequests = new ArrayDeque<>();

  /**
   * A refusal passes one request's id and reply to {@code onRefused}, or calls {@code onMalformed}.
   */
  RequestQueue(
      LoopContext context,
      BiConsumer<Long, Reply> onRefused,
      Consumer<MalformedMessageException> onMalformed) {
    this.context = context;
    this.onRefused = onRefused;
    this.onMalformed = onMalformed;
  }

  void addFrame(WireReader frame) {
    frames.add(frame);
  }

  boolean isEmpty() {
    return frames.isEmpty() && decodedRequests.isEmpty();
  }

  void clear() {
    frames.clear();
    decodedRequests.clear();
  }

  /** Returns null if the next request needs {@link #decodeGroup}. */
  @Nullable DecodedRequest pollDecoded() {
    return decodedRequests.poll();
  }

  long computeSizeBytes() {
    long byteCount = 0;
    for (WireReader frame : frames) {
      byteCount += frame.getRemainingBytes();
    }
    for (DecodedRequest decoded : decodedRequests) {
      byteCount += decoded.sizeBytes();
    }
    return byteCount;
  }

  /**
   * Decodes several requests ahead, so that the cache misses of their transactions overlap. Returns
   * the valid ones.
   */
  List<Request> decodeGroup() {
    List<Request> requests = new ArrayList<>(MAX_GROUP_REQUEST_COUNT);
    int byteCount = 0;
    while (!frames.isEmpty()
        && requests.size() < MAX_GROUP_REQUEST_COUNT
        && byteCount < MAX_GROUP_BYTES) {
      if (!frames.getFirst().hasRemaining()) {
        frames.removeFirst();
        continue;
      }
      DecodedRequest decoded = decodeRequest(frames.getFirst());
      decodedRequests.add(decoded);
      if (decoded.request() == null) {
        break;
      }
      requests.add(decoded.request());
      byteCount += decoded.sizeBytes();
    }
    return requests;
  }

  DecodedRequest decodeRequest(WireReader input) {
    int startPosition = input.getPosition();
    long requestId = Handshake.REFUSAL_REQUEST_ID;
    input.limitElements(MAX_REQUEST_ELEMENTS);
    try {
      requestId = input.readVarLong();
      Request request = readRequest(input, context.getRequestVersion());
      return new DecodedRequest(requestId, request, input.getPosition() - startPosition, null);
    } catch (UnsupportedVersionException e) {
      // Its envelope has been consumed, so the connection's other requests can go on.
      return createRefusal(requestId, String.valueOf(e.getMessage()));
    } catch (MalformedMessageException e) {
      // FrameWriter ends a frame after a request that exceeds the limit.
      input.skipBytes(input.getRemainingBytes());
      return input.hasExceededElementLimit()
          ? createRefusal(
              requestId,
              "the request exceeds the limit of "
                  + Limits.MAX_TRANSACTION_KEYS
                  + " keys: "
                  + e.getMessage())
          : new DecodedRequest(requestId, null, 0, () -> onMalformed.accept(e));
    }
  }

  private DecodedRequest createRefusal(long requestId, String message) {
    return new DecodedRequest(
        requestId,
        null,
        0,
        () -> onRefused.accept(requestId, Reply.Failure.of(ErrorCode.ERR, message)));
  }

  /**
   * Reads a request at {@code clusterVersion}, unless it is a {@link ClusterRequest.LossRequest}.
   */
  private static Request readRequest(WireReader input, int clusterVersion) {
    if (clusterVersion >= ClusterVersions.THIRD) {
      return Request.CODEC.read(input, clusterVersion);
    }
    WireReader duplicate = input.duplicate();
    try {
      return Request.CODEC.read(input, clusterVersion);
    } catch (UnsupportedVersionException e) {
      if (!(Request.CODEC.read(duplicate) instanceof ClusterRequest.LossRequest request)) {
        throw e;
      }
      return request;
    }
  }
}
