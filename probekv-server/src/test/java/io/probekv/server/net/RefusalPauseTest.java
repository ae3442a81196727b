package io.probekv.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.client.Reply;
import org.junit.jupiter.api.Test;

final class RefusalPauseTest {
  private static final Reply REFUSAL = Reply.Failure.of(ErrorCode.OVERLOADED, "no memory");

  private final RefusalPause pause = new RefusalPause();

  @Test
  void refusalAfterLaterRequestsPausesOnceByTheSizeOfItsOwnRequest() {
    pause.recordRequest(1, 8 << 20);
    pause.recordRequest(2, 1 << 20);

    assertThat(pause.recordReply(1, REFUSAL)).isEqualTo(256);
    assertThat(pause.recordReply(1, REFUSAL)).isZero();
    assertThat(pause.recordReply(2, REFUSAL)).isEqualTo(32);
  }

  @Test
  void smallRequestsAndOtherRepliesCauseNoPause() {
    pause.recordRequest(1, 63 << 10);
    pause.recordRequest(2, 8 << 20);
    pause.recordRequest(3, 8 << 20);

    assertThat(pause.recordReply(1, REFUSAL)).isZero();
    assertThat(pause.recordReply(2, new Reply.Ok())).isZero();
    assertThat(pause.recordReply(3, Reply.Failure.of(ErrorCode.DEADLOCK, "cycle"))).isZero();
  }
}
