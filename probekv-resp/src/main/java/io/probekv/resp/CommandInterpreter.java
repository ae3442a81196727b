package io.probekv.resp;

import io.probekv.core.auth.AuditEvents;
import io.probekv.protocol.ErrorCode;
import io.probekv.protocol.RequestException;
import io.probekv.resp.attempt.ClientIdentity;
import io.probekv.resp.codec.ArgumentReader;
import io.probekv.resp.codec.RespCommand;
import io.probekv.resp.codec.RespValue;
import io.probekv.resp.command.ConnectionCommands;
import io.probekv.resp.command.DataCommand;
import io.probekv.resp.command.DataCommandParser;
import io.probekv.resp.command.Job;
import io.probekv.resp.command.SlotTable;
import io.probekv.resp.command.TransactionCommandParser;
import io.probekv.resp.feed.FeedRead;
import io.probekv.resp.scan.KeyScan;
import io.probekv.resp.scheduling.JobScheduler;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns each command of one connection into exactly one {@link Job}. Authentication, settings and
 * {@code MULTI} take effect here, in the order of arrival.
 */
public final class CommandInterpreter {
  private static final Job OK = new Job.Immediate(RespValue.OK);
  private static final Job QUEUED = new Job.Immediate(new RespValue.SimpleString("QUEUED"));
  private static final Job EXECABORT =
      new Job.Immediate(
          new RespValue.SimpleError("EXECABORT Transaction discarded because of previous errors."));

  private final ConnectionCommands connectionCommands;
  private final LongSupplier ageClock;
  private final JobScheduler scheduler;
  private @Nullable MultiBlock multiBlock;
  private boolean quitReceived;

  public CommandInterpreter(
      ConnectionCommands connectionCommands, LongSupplier ageClock, JobScheduler scheduler) {
    this.connectionCommands = connectionCommands;
    this.ageClock = ageClock;
    this.scheduler = scheduler;
  }

  public void submitCommand(RespCommand command) {
    Job job;
    try {
      job = quitReceived ? null : createJob(command);
    } catch (RequestException e) {
      if (multiBlock != null) {
        multiBlock.markFailed();
      }
      job = TransactionCommandParser.createErrorJob(command, connectionCommands.getClient(), e);
    }
    if (job != null) {
      long retainedBytes = job instanceof Job.Block block ? block.sizeBytes() : 0;
      if (job instanceof Job.Immediate immediate
          && immediate.reply() instanceof RespValue.Aggregate reply) {
        retainedBytes = RespValue.estimateHeapBytes(reply);
      }
      scheduler.enqueueJob(job, command.sizeBytes() + retainedBytes, connectionCommands.isResp3());
    }
  }

  public void submitProtocolError(String message) {
    if (!quitReceived) {
      scheduler.enqueueJob(
          new Job.Immediate(new RespValue.SimpleError("ERR Protocol error: " + message)), 0, false);
    }
  }

  /** See {@link JobScheduler#dropCommands}. */
  public void dropCommands() {
    multiBlock = null;
    scheduler.dropCommands();
  }

  public boolean hasQuit() {
    return quitReceived;
  }

  public long getBufferedBytes() {
    return scheduler.getBufferedBytes() + (multiBlock == null ? 0 : multiBlock.getBufferedBytes());
  }

  private Job createJob(RespCommand command) {
    String name = command.name();
    ClientIdentity client = connectionCommands.getClient();
    if (name.equals("QUIT")) {
      quitReceived = true;
      return OK;
    }
    if (client == null) {
      return new Job.Immediate(
          name.equals("AUTH") || name.equals("HELLO")
              ? connectionCommands.executeCommand(command)
              : ConnectionCommands.NOT_AUTHENTICATED);
    }
    if (multiBlock != null) {
      return createJobInMulti(multiBlock, command, client);
    }
    if (DataCommandParser.isPlainCommand(name)) {
      return new Job.Plain(client, DataCommandParser.parseCommand(command));
    }
    if (name.startsWith("TXN.")) {
      return TransactionCommandParser.parseCommand(command, client, ageClock);
    }
    if (name.equals("SCAN")) {
      return new Job.Scan(client, new KeyScan(new ArgumentReader(command)));
    }
    if (name.equals("FEED.READ")) {
      client.guard().recordActivity(AuditEvents.FEED_SUBSCRIPTION, "FEED.READ");
      return new Job.ReadFeed(client, FeedRead.parseArguments(new ArgumentReader(command)));
    }
    if (name.equals("TIME")) {
      new ArgumentReader(command).requireEnd();
      return new Job.Immediate(encodeClusterTime(ageClock.getAsLong()));
    }
    if (name.equals("SLOTS")) {
      new ArgumentReader(command).requireEnd();
      return new Job.Immediate(
          SlotTable.encodeSlots(
              scheduler.getService().getRouter(), scheduler.getService().getLoop()));
    }
    if (name.equals("MULTI")) {
      // The block opens even if its arguments are invalid, so the rest of a pipeline cannot
      // autocommit.
      multiBlock = new MultiBlock();
      new ArgumentReader(command).requireEnd();
      return OK;
    }
    if (name.equals("EXEC") || name.equals("DISCARD")) {
      throw new RequestException(ErrorCode.ERR, name + " without MULTI");
    }
    return new Job.Immediate(connectionCommands.executeCommand(command));
  }

  private static RespValue encodeClusterTime(long timestamp) {
    long seconds = timestamp / 1_000_000;
    if (seconds <= 0) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE, "the server has not learned the cluster's time");
    }
    return new RespValue.Aggregate(
        List.of(
            RespValue.encodeText(Long.toString(seconds)),
            RespValue.encodeText(Long.toString(timestamp % 1_000_000))));
  }

  private Job createJobInMulti(MultiBlock block, RespCommand command, ClientIdentity client) {
    boolean isDiscard = command.name().equals("DISCARD");
    if (!isDiscard && !command.name().equals("EXEC")) {
      block.addCommand(parseQueuedCommand(command), command.sizeBytes());
      return QUEUED;
    }
    multiBlock = null;
    new ArgumentReader(command).requireEnd();
    if (isDiscard) {
      return OK;
    }
    return block.hasFailed()
        ? EXECABORT
        : new Job.Block(client, block.getCommands(), block.getBufferedBytes());
  }

  private DataCommand parseQueuedCommand(RespCommand command) {
    RequestException.requireWithinLimit(command.violation());
    if (DataCommandParser.isPlainCommand(command.name())) {
      return DataCommandParser.parseCommand(command);
    }
    if (!command.name().equals("PING") && !command.name().equals("ECHO")) {
      throw new RequestException(
          ErrorCode.ERR, "command '" + command.name() + "' is not allowed in MULTI");
    }
    RespValue reply = connectionCommands.executeCommand(command);
    return new DataCommand(DataCommand.Access.READ, List.of(), (states, buffer) -> reply);
  }
}
