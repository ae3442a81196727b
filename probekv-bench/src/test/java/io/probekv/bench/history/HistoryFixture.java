package io.probekv.bench.history;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.bench.history.TransactionPlan.Append;
import io.probekv.bench.history.TransactionPlan.BlindWrite;
import io.probekv.bench.history.TransactionPlan.Kind;
import io.probekv.bench.history.TransactionPlan.Mutation;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.Write;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.client.TxnReply;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** Builds a history from scripted replies, and checks it. */
abstract class HistoryFixture {
  static final KeySpace KEYS = new KeySpace("test", 2);
  static final Key X = KEYS.getKey(KeyKind.LIST, 0);
  static final Key Y = KEYS.getKey(KeyKind.LIST, 2);
  static final Key COUNTER = KEYS.getKey(KeyKind.COUNTER, 0);
  static final Key ACCOUNT = KEYS.getKey(KeyKind.ACCOUNT, 0);
  static final Key ISSUER = KEYS.getKey(KeyKind.ISSUER, 0);
  static final Key RECORD = KEYS.getKey(KeyKind.RECORD, 1);
  static final Reply OK = new Reply.Ok();
  static final Reply UNKNOWN = Reply.Failure.of(ErrorCode.OUTCOME_UNKNOWN, "");
  final History history = new History(KEYS);

  void runAppend(
      long startMicros, long endMicros, Map<Key, String> state, Reply result, Key... keys) {
    runPlan(
        createPlan(
            Kind.LOCKING,
            List.of(keys),
            Arrays.stream(keys).map(Append::new).toArray(Mutation[]::new)),
        startMicros,
        endMicros,
        state,
        result);
  }

  void runAdd(long delta) {
    runPlan(createPlan(Kind.LOCKING, List.of(), createAdd(COUNTER, delta)), 0, 9, Map.of(), OK);
  }

  void runPayment(long amount) {
    runPlan(
        createPlan(
            Kind.LOCKING,
            List.of(),
            createAdd(ISSUER, -amount),
            createAdd(ACCOUNT, amount),
            createPut(RECORD)),
        0,
        9,
        Map.of(),
        OK);
  }

  static Mutation createAdd(Key key, long delta) {
    return new BlindWrite(new Write.Add(key, delta, Write.NO_FLOOR));
  }

  static Mutation createPut(Key key) {
    return new BlindWrite(new Write.Put(key, IdLists.createPaddedValue(1, 0), 0));
  }

  static TransactionPlan createPlan(Kind kind, List<Key> keys, Mutation... mutations) {
    return new TransactionPlan(
        kind, List.of(new TransactionPlan.ReadKeys(false, keys)), List.of(mutations));
  }

  void runPlan(
      TransactionPlan plan,
      long startMicros,
      long endMicros,
      Map<Key, String> state,
      Reply result) {
    answerRequests(history.startAttempt(plan, startMicros), endMicros, state, result);
  }

  static void answerRequests(
      Attempt attempt, long endMicros, Map<Key, String> state, Reply result) {
    List<Key> keys = ((TransactionPlan.ReadKeys) attempt.getPlan().reads().get(0)).keys();
    attempt.handleReply(
        new TxnReply.Values(
            keys.stream()
                .map(
                    key ->
                        state.containsKey(key)
                            ? state.get(key).getBytes(StandardCharsets.UTF_8)
                            : null)
                .toList(),
            1),
        endMicros);
    if (!attempt.isFinished()) {
      attempt.handleReply(result, endMicros);
    }
  }

  void checkFinalState(Map<Key, String> state) {
    Attempt finalRead = history.startFinalRead(100);
    answerRequests(finalRead, 101, state, OK);
    HistoryChecker.checkHistory(history, finalRead);
  }

  void assertViolation(String anomaly, Map<Key, String> finalState) {
    assertThatThrownBy(() -> checkFinalState(finalState))
        .isInstanceOf(HistoryViolation.class)
        .hasMessageStartingWith(anomaly + ":");
  }
}
