package io.probekv.resp.scheduling;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.Key;
import io.probekv.protocol.client.Reply;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.Job;
import java.util.List;
import org.junit.jupiter.api.Test;

final class JobEntryTest {
  @Test
  @SuppressWarnings("NullAway") // The entry reads neither the client nor the lifetime.
  void executeHasCommittedWithAnyReplyButAnError() {
    byte[] result = {1};
    Job job = new Job.Execute(null, Key.of("payment"), null, 0, new byte[0], result, "", List.of());
    JobEntry entry = new JobEntry(job, 0, false, 0);
    assertThat(entry.hasCommitted()).isFalse();
    entry.reply = new RespValue.BulkString(result);
    assertThat(entry.hasCommitted()).isTrue();
    entry.reply = RespValue.encodeReply(Reply.Failure.of(ErrorCode.ABORTED, "aborted"));
    assertThat(entry.hasCommitted()).isFalse();
  }
}
