package io.probekv.resp;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.probekv.core.auth.PasswordVerifier;
import io.probekv.core.auth.Role;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.ConnectionCommands;
import io.probekv.resp.scheduling.JobScheduler;
import io.probekv.resp.scheduling.RespService;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;

/** A connection without a socket, which keeps its replies as RESP2 text. */
final class FakeConnection implements JobScheduler.Output {
  final List<String> replies = new ArrayList<>();
  final List<String> firstWords = new ArrayList<>();
  final JobScheduler scheduler;
  final CommandInterpreter interpreter;

  FakeConnection(RespService service, Role role) {
    long connectionId = service.getLoop().getRandom().nextLong();
    ConnectionCommands commands =
        new ConnectionCommands(PasswordVerifier.ACCEPT_ALL, connectionId, "");
    commands.setUser("default", role);
    scheduler = new JobScheduler(service, connectionId, this);
    interpreter = new CommandInterpreter(commands, service.getAgeClock(), scheduler);
  }

  @Override
  public boolean isWritable() {
    return true;
  }

  @Override
  public boolean hasUnreadInput() {
    return false;
  }

  @Override
  public long getUnsentBytes() {
    return 0;
  }

  @Override
  public void writeReply(RespValue reply, boolean resp3) {
    ByteBuf output = Unpooled.buffer();
    reply.writeTo(output, false);
    String text = output.toString(StandardCharsets.UTF_8);
    replies.add(text);
    firstWords.add(text.split("\\s", -1)[0]);
  }

  @Override
  public void onAdvanced() {}
}
