package io.probekv.core.txn.stripe;

import io.micrometer.core.instrument.Counter;
import io.probekv.core.stripe.GatheredCounter;
import io.probekv.core.stripe.StripePlanner;
import io.probekv.core.stripe.UncertainCounters;
import io.probekv.core.txn.context.CoordinatorContext;
import io.probekv.core.txn.lifecycle.ReplySink;
import io.probekv.protocol.Key;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnOptions;
import io.probekv.protocol.client.TxnReply;
import io.probekv.protocol.client.TxnRequest;
import io.probekv.protocol.peer.StripeMessage;
import io.probekv.protocol.stripe.EpochSums;
import io.probekv.protocol.stripe.StripeValue;
import io.probekv.protocol.stripe.StripedCounter;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the transactions that add stripes to a counter, move their values to the base key, and merge
 * them. Only a merge, or a move of all credits, blocks adds. A request that fails is dropped,
 * because its sender repeats it.
 *
 * <p>A transaction that a participant leaves in doubt would block the counter's reads. So each
 * first reads its stripes without locks, which proves that every participant has a leader.
 */
public final class Restriper {
  private static final Logger LOGGER = LoggerFactory.getLogger(Restriper.class);
  private static final int MAX_REPORTED_KEYS = 16_384;
  private static final int MAX_QUEUED_REQUESTS = 1024;
  private static final int MAX_RUNNING_REQUESTS = 4;
  private static final int MAX_MOVED_STRIPES = 256;
  private static final int TIMEOUT_MS = 5000;

  /** The oldest age: a merge must pass the queue of the reads that the stripes slow down. */
  private static final TxnOptions OPTIONS =
      new TxnOptions(false, 1, TIMEOUT_MS, StripePlanner.RESTRIPE_LABEL);

  /** One request in progress. */
  private final class Step {
    private final Key key;
    private final int currentCount;
    private final int targetCount;
    private final boolean movesAllCredits;

    /** The stripes that a locking step leaves alone. */
    private final int keptCount;

    private final long handle = ++lastHandle;

    Step(StripeMessage.Restripe request) {
      key = request.key();
      currentCount = request.currentCount();
      targetCount = request.targetCount();
      movesAllCredits = request.movesAllCredits();
      keptCount = movesAllCredits ? 0 : targetCount;
    }

    void start() {
      if (targetCount > currentCount) {
        List<Key> stripes = listStripes(currentCount, targetCount);
        sendRead(new TxnRequest.Get(stripes, TIMEOUT_MS), unused -> openStripes(stripes));
      } else if (targetCount == currentCount && !movesAllCredits) {
        int movedStripeCount = Math.min(currentCount, MAX_MOVED_STRIPES);
        int skippedCount = context.loop().getRandom().nextInt(currentCount - movedStripeCount + 1);
        List<Key> stripes = listStripes(skippedCount, skippedCount + movedStripeCount);
        sendRead(
            new TxnRequest.Get(stripes, TIMEOUT_MS),
            values -> moveCreditsToBaseKey(stripes, values));
      } else {
        sendRead(
            new TxnRequest.Get(listStripes(keptCount, currentCount), TIMEOUT_MS),
            unused ->
                sendRead(
                    new TxnRequest.Read(handle, OPTIONS, true, List.of(key)), this::lockStripes));
      }
    }

    /** A merged stripe keeps its totals, which must not change between the read and the put. */
    private void openStripes(List<Key> stripes) {
      sendRead(
          new TxnRequest.Read(handle, OPTIONS, true, stripes),
          values -> addStripes(stripes, values));
    }

    private void addStripes(List<Key> stripes, TxnReply.Values values) {
      List<Write> writes = new ArrayList<>();
      List<StripeValue> opened = new ArrayList<>();
      for (int i = 0; i < stripes.size(); i++) {
        opened.add(emptyStripe(stripes.get(i), parseStripe(values, i), false));
        writes.add(opened.get(i).toWrite(stripes.get(i)));
      }
      EpochSums sums = StripedCounter.of(0, opened).epochSums();
      writes.add(0, sums.toWrite(new Write.AddStripes(key, currentCount, targetCount)));
      commitWrites(null, writes);
    }

    private void moveCreditsToBaseKey(List<Key> stripes, TxnReply.Values values) {
      List<Write.AddEpochSums> moves = new ArrayList<>();
      long total = 0;
      for (int i = 0; i < stripes.size(); i++) {
        StripeValue stripe = parseStripe(values, i);
        int lossEpoch = stripe.findLastEpoch();
        long amount =
            Math.min(stripe.getUnmovedSum(lossEpoch), StripedCounter.MAX_DELTA_MAGNITUDE - total);
        if (amount > 0) {
          EpochSums sums = EpochSums.of(stripes.get(i).getStripeIndex(), lossEpoch, amount);
          moves.add(sums.createMove(stripes.get(i), amount));
          total += amount;
        }
      }
      if (total > 0) {
        EpochSums sums = EpochSums.addAll(moves.stream().map(EpochSums::from).toList());
        moves.add(sums.createMove(key, total));
      }
      commitWrites(OPTIONS, List.copyOf(moves));
    }

    private void lockStripes(TxnReply.Values base) {
      StripedCounter counter =
          base.getKind(0) == ValueKind.STRIPED
              ? StripedCounter.decodeValue(Objects.requireNonNull(base.values().get(0)))
              : null;
      if (counter == null || counter.stripeCount() <= keptCount) {
        commitWrites(null, List.of());
        return;
      }
      List<Key> stripes = listStripes(keptCount, counter.stripeCount());
      sendRead(
          new TxnRequest.Read(handle, null, true, stripes),
          values -> moveCredits(counter, stripes, values));
    }

    private void moveCredits(StripedCounter counter, List<Key> stripes, TxnReply.Values values) {
      List<StripeValue> moved = new ArrayList<>();
      for (int i = 0; i < stripes.size(); i++) {
        moved.add(counter.decodeStripe(stripes.get(i).getStripeIndex(), values.values().get(i)));
      }
      List<Write> writes = new ArrayList<>();
      String problem =
          UncertainCounters.findProblem(context.router().getClusterMap(), key, counter, moved);
      if (problem != null) {
        reportProblem(key, problem);
      } else if (movesAllCredits) {
        new GatheredCounter(counter.computeValue(moved), moved, null)
            .appendWrites(new Write.Add(key, 0, Write.NO_FLOOR), writes);
      } else {
        for (int i = 0; i < stripes.size(); i++) {
          writes.add(emptyStripe(stripes.get(i), moved.get(i), true).toWrite(stripes.get(i)));
        }
        writes.add(counter.mergeStripes(moved).toWrite(key));
      }
      commitWrites(null, writes);
    }

    private StripeValue emptyStripe(Key stripe, StripeValue value, boolean closesStripe) {
      return value.moveCredits(stripe.getStripeIndex(), closesStripe);
    }

    /** Lists the stripes that the counter has with {@code toCount}, but not {@code fromCount}. */
    private List<Key> listStripes(int fromCount, int toCount) {
      return IntStream.rangeClosed(fromCount + 1, toCount).mapToObj(key::getStripe).toList();
    }

    private void sendRead(TxnRequest read, Consumer<TxnReply.Values> onValues) {
      session.accept(
          read,
          (requestId, reply) -> {
            if (reply instanceof TxnReply.Values values) {
              onValues.accept(values);
            } else {
              runningKeys.remove(key);
            }
          });
    }

    private void commitWrites(@Nullable TxnOptions begin, List<Write> writes) {
      session.accept(
          new TxnRequest.Commit(handle, begin, writes),
          (requestId, reply) -> {
            runningKeys.remove(key);
            if (reply instanceof Reply.Ok && !writes.isEmpty()) {
              stepCounter.increment();
              if (targetCount < currentCount) {
                mergeCounter.increment();
              }
              startNext();
            }
          });
    }
  }

  private final CoordinatorContext context;
  private final BiConsumer<TxnRequest, ReplySink> session;
  private final Counter stepCounter;
  private final Counter mergeCounter;
  private final Map<Key, StripeMessage.Restripe> requestsByKey = new LinkedHashMap<>();
  private final Set<Key> runningKeys = new HashSet<>();
  private final Set<Key> reportedKeys = new HashSet<>();
  private long lastHandle;

  /** {@code session} runs a request, and must be internal. */
  public Restriper(CoordinatorContext context, BiConsumer<TxnRequest, ReplySink> session) {
    this.context = context;
    this.session = session;
    stepCounter = context.loop().getMeters().counter("probekv.counters.restripes");
    mergeCounter = context.loop().getMeters().counter("probekv.counters.merges");
  }

  public void handleMessage(StripeMessage.ToCoordinator message) {
    if (message instanceof StripeMessage.StripeHint hint) {
      context.stripeHints().handleHint(hint);
    } else {
      handleRequest((StripeMessage.Restripe) message);
    }
  }

  private void handleRequest(StripeMessage.Restripe request) {
    if (!runningKeys.contains(request.key()) && requestsByKey.size() < MAX_QUEUED_REQUESTS) {
      requestsByKey.put(request.key(), request);
    }
    startNext();
  }

  /** Starts the next request. A tick calls it too, so that a run of refusals cannot recurse. */
  public void startNext() {
    if (runningKeys.size() < MAX_RUNNING_REQUESTS && !requestsByKey.isEmpty()) {
      Key key = requestsByKey.keySet().iterator().next();
      runningKeys.add(key);
      new Step(Objects.requireNonNull(requestsByKey.remove(key))).start();
    }
  }

  private void reportProblem(Key key, String problem) {
    if (reportedKeys.size() < MAX_REPORTED_KEYS && reportedKeys.add(key)) {
      LOGGER.warn("Reads fail: {}", problem);
    }
  }

  private static StripeValue parseStripe(TxnReply.Values values, int index) {
    return StripeValue.decodeValue(values.values().get(index));
  }
}
