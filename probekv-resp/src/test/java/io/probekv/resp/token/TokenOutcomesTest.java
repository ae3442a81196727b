package io.probekv.resp.token;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import io.probekv.protocol.peer.TxnToken;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class TokenOutcomesTest {
  private final SplittableRandom random = new SplittableRandom(1);
  private final TokenOutcomes outcomes = new TokenOutcomes();

  /** Large failures come first, so that the ring grows after it has wrapped around. */
  @Test
  void keepsExactlyTheNewestOutcomesThatFitInEightMebibytes() {
    Reply.Failure failure = Reply.Failure.of(ErrorCode.ABORTED, "x".repeat(20_000));
    List<TxnToken> tokens = new ArrayList<>();
    List<TokenOutcome> added = new ArrayList<>();
    for (int i = 0; i < 120_000; i++) {
      tokens.add(new TxnToken(1, 2, i, random.nextLong(), random.nextLong()));
      added.add(new TokenOutcome("user" + i % 3, i < 1000 || i % 5000 == 0 ? failure : null, i));
      outcomes.addOutcome(tokens.get(i), added.get(i));
      if (i % 9973 == 500) {
        long sizeBytes = 0;
        for (int j = i; j >= 0; j--) {
          sizeBytes += added.get(j).estimateHeapBytes();
          assertThat(outcomes.findOutcome(tokens.get(j)))
              .isEqualTo(sizeBytes <= 8 << 20 ? added.get(j) : null);
        }
      }
    }
  }

  @Test
  void tokenThatDiffersInAnyComponentHasNoOutcome() {
    outcomes.addOutcome(new TxnToken(1, 2, 3, 4, 5), new TokenOutcome("", null, 6));
    assertThat(outcomes.findOutcome(new TxnToken(1, 2, 3, 4, 5))).isNotNull();
    assertThat(
            List.of(
                new TxnToken(0, 2, 3, 4, 5),
                new TxnToken(1, 0, 3, 4, 5),
                new TxnToken(1, 2, 0, 4, 5),
                new TxnToken(1, 2, 3, 4 + (1L << 40), 5),
                new TxnToken(1, 2, 3, 4, 0)))
        .allMatch(token -> outcomes.findOutcome(token) == null);
  }
}
