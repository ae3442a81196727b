package io.probekv.core.txn;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.stripe.StripePlanner;
import io.probekv.protocol.Decimals;
import io.probekv.protocol.Key;
import io.probekv.protocol.StripedCounter;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.CoordinatorMessage;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates and merges the stripes of counters, one ordinary transaction at a time. A request that
 * fails is dropped, because its sender repeats it.
 *
 * <p>The transaction blocks the counter's adds, for as long as a participant leaves it in doubt. So
 * a read without locks first checks that every participant has a leader.
 */
final class Restriper {
  private static final int MAX_QUEUED_REQUESTS = 1024;

  /**
   * Its lock waits for a counter's pending adds, which take seconds on a saturated leader. A wait
   * that times out has delayed the later adds for nothing.
   */
  private static final int TIMEOUT_MS = 5000;

  private static final TxnOptions OPTIONS =
      new TxnOptions(false, 0, TIMEOUT_MS, StripePlanner.RESTRIPE_LABEL);
  private static final byte[] ZERO = Decimals.formatLong(0);

  private final ClientSession session;
  private final Counter stepCounter;
  private final Map<Key, CoordinatorMessage.Restripe> requestsByKey = new LinkedHashMap<>();
  private CoordinatorMessage.@Nullable Restripe current;
  private long handle;

  Restriper(Coordinator coordinator) {
    session = new ClientSession(coordinator, (requestId, reply) -> {}, ClientOrigin.SERVER, true);
    stepCounter = coordinator.loop.getMeters().counter("probekv.counters.restripes");
  }

  void handleRequest(CoordinatorMessage.Restripe request) {
    // A repeat of the running request would block the counter a second time.
    boolean isRunning = current != null && current.key().equals(request.key());
    if (!isRunning && requestsByKey.size() < MAX_QUEUED_REQUESTS) {
      requestsByKey.put(request.key(), request);
    }
    startNext();
  }

  /** Starts the next request. A tick calls it too, so that a run of refusals cannot recurse. */
  void startNext() {
    if (current != null || requestsByKey.isEmpty()) {
      return;
    }
    CoordinatorMessage.Restripe request =
        Objects.requireNonNull(requestsByKey.remove(requestsByKey.keySet().iterator().next()));
    current = request;
    handle++;
    List<Key> changedStripes =
        listStripes(
            request.key(),
            Math.min(request.currentCount(), request.targetCount()),
            Math.max(request.currentCount(), request.targetCount()));
    sendRead(
        new TxnRequest.Get(changedStripes, TIMEOUT_MS),
        unused -> readKeys(OPTIONS, List.of(request.key()), home -> onHomeRead(request, home)));
  }

  private void onHomeRead(CoordinatorMessage.Restripe request, TxnReply.Values home) {
    StripedCounter counter = decodeCounter(home.values().get(0), home.getKind(0));
    if (counter == null || counter.stripeCount() == request.targetCount()) {
      commitWrites(List.of());
      return;
    }
    List<Key> mergedStripes =
        listStripes(request.key(), request.targetCount(), counter.stripeCount());
    readKeys(
        null,
        mergedStripes,
        stripes -> {
          List<Write> writes = new ArrayList<>();
          long homeValue = counter.homeValue();
          for (int i = 0; i < mergedStripes.size(); i++) {
            homeValue += Decimals.parseLong(stripes.values().get(i)).orElseThrow();
            writes.add(new Write.Delete(mergedStripes.get(i)));
          }
          listStripes(request.key(), counter.stripeCount(), request.targetCount())
              .forEach(stripe -> writes.add(new Write.Put(stripe, ZERO, 0)));
          writes.add(new StripedCounter(homeValue, request.targetCount()).toWrite(request.key()));
          commitWrites(writes);
        });
  }

  /**
   * Lists the stripes that {@code key} has with {@code toCount}, but not with {@code fromCount}.
   */
  private static List<Key> listStripes(Key key, int fromCount, int toCount) {
    return IntStream.rangeClosed(fromCount + 1, toCount).mapToObj(key::getStripe).toList();
  }

  /** Returns null for a value that cannot be striped. */
  private static @Nullable StripedCounter decodeCounter(byte @Nullable [] value, ValueKind kind) {
    if (value == null || kind == ValueKind.RECORD) {
      return null;
    }
    if (kind == ValueKind.STRIPED) {
      return StripedCounter.decodeValue(value);
    }
    OptionalLong number = Decimals.parseLong(value);
    return number.isPresent() && StripedCounter.isValidHomeValue(number.getAsLong())
        ? new StripedCounter(number.getAsLong(), 0)
        : null;
  }

  private void readKeys(
      @Nullable TxnOptions begin, List<Key> keys, Consumer<TxnReply.Values> onValues) {
    sendRead(new TxnRequest.Read(handle, begin, true, keys), onValues);
  }

  private void sendRead(TxnRequest read, Consumer<TxnReply.Values> onValues) {
    session.handleRequest(
        0,
        read,
        (requestId, reply) -> {
          if (reply instanceof TxnReply.Values values) {
            onValues.accept(values);
          } else {
            current = null;
          }
        });
  }

  private void commitWrites(List<Write> writes) {
    session.handleRequest(
        0,
        new TxnRequest.Commit(handle, null, writes),
        (requestId, reply) -> {
          current = null;
          if (reply instanceof Reply.Ok) {
            stepCounter.increment(writes.isEmpty() ? 0 : 1);
            startNext();
          }
        });
  }
}
