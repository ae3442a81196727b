package io.probekv.core.legacy;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.shard.state.ShardClock;
import io.probekv.core.shard.state.ShardCommand;
import io.probekv.core.shard.state.ShardMetadata;
import io.probekv.protocol.Key;
import io.probekv.protocol.TxnId;
import io.probekv.protocol.ValueKind;
import io.probekv.protocol.Write;
import io.probekv.protocol.WriteList;
import io.probekv.protocol.peer.Vote;
import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Fixed;
import io.probekv.protocol.wire.Tag;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the log entries and metadata of disk format 1. These declarations must never change.
 *
 * <p>Format 1 measured expiry in timestamps, so the shard time continues from the last one stored.
 */
@SuppressWarnings("UnusedNestedClass") // The codec finds the variants by reflection.
public final class ShardFormat1 {
  private static final int VERSION = 1;
  private static final Codec<Batch> BATCH_CODEC = Codec.of(Batch.class);
  private static final Codec<Metadata> METADATA_CODEC = Codec.of(Metadata.class);

  private record Batch(int formatVersion, List<Command> commands) {}

  private record Metadata(
      int formatVersion,
      int firstSlot,
      int endSlot,
      long minStartTimestamp,
      long maxReadTimestamp,
      long maxTimestamp,
      long forgottenTimestamp,
      long earliestExpiry,
      List<Prepare> prepares,
      List<Outcome> unloggedOutcomes,
      List<Fence> fences) {}

  private sealed interface Command {
    ShardCommand upgrade();
  }

  @Tag(0)
  private record Prepare(
      TxnId txnId,
      @Fixed long age,
      @Fixed long startTimestamp,
      @Fixed long timestamp,
      int[] participants,
      List<KeyWrite> writes,
      List<Replacement> replacements,
      List<Key> readKeys,
      List<TxnId> dependencies)
      implements Command {
    @Override
    public ShardCommand.Prepare upgrade() {
      return new ShardCommand.Prepare(
          txnId,
          age,
          startTimestamp,
          timestamp,
          timestamp,
          participants,
          WriteList.copyOf(writes.stream().map(KeyWrite::upgrade).toList()),
          replacements.stream().map(Replacement::upgrade).toList(),
          readKeys,
          dependencies,
          0);
    }
  }

  @Tag(1)
  private record Outcome(TxnId txnId, @Fixed long commitTimestamp) implements Command {
    @Override
    public ShardCommand.Outcome upgrade() {
      return new ShardCommand.Outcome(txnId, commitTimestamp);
    }
  }

  @Tag(2)
  private record Fence(TxnId txnId, @Fixed long startTimestamp, Vote.Refused vote)
      implements Command {
    @Override
    public ShardCommand.Fence upgrade() {
      return new ShardCommand.Fence(txnId, startTimestamp, vote);
    }
  }

  @Tag(3)
  private record RaiseMinStartTimestamp(@Fixed long timestamp) implements Command {
    @Override
    public ShardCommand upgrade() {
      return new ShardCommand.RaiseMinStartTimestamp(timestamp);
    }
  }

  @Tag(4)
  private record RaiseMaxReadTimestamp(@Fixed long timestamp) implements Command {
    @Override
    public ShardCommand upgrade() {
      return new ShardCommand.RaiseMaxReadTimestamp(timestamp);
    }
  }

  @Tag(5)
  private record Forget(
      @Fixed long timestamp, int[] unresponsiveShardIds, long[] unresolvedStartTimestamps)
      implements Command {
    @Override
    public ShardCommand upgrade() {
      return new ShardCommand.Forget(timestamp, unresponsiveShardIds, unresolvedStartTimestamps);
    }
  }

  @Tag(6)
  private record Split(int splitSlot, int childShardId) implements Command {
    @Override
    public ShardCommand upgrade() {
      return new ShardCommand.Split(splitSlot, childShardId);
    }
  }

  private sealed interface KeyWrite {
    Write upgrade();
  }

  @Tag(0)
  private record Put(Key key, byte[] value, long ttlMs) implements KeyWrite {
    @Override
    public Write upgrade() {
      return new Write.Put(key, value, ttlMs, ValueKind.UNTYPED);
    }
  }

  @Tag(1)
  private record Delete(Key key) implements KeyWrite {
    @Override
    public Write upgrade() {
      return new Write.Delete(key);
    }
  }

  @Tag(2)
  private record Add(Key key, long delta, @Fixed long floor) implements KeyWrite {
    @Override
    public Write upgrade() {
      return new Write.Add(key, delta, floor);
    }
  }

  private record Replacement(Key key, byte[] value, long expiry) {
    ShardCommand.Replacement upgrade() {
      return new ShardCommand.Replacement(key, value, expiry);
    }
  }

  private ShardFormat1() {}

  /** Returns whether the log entry or metadata in {@code bytes} starts with this version. */
  public static boolean hasVersion(byte[] bytes) {
    return bytes.length > 0 && bytes[0] == VERSION;
  }

  public static ShardCommand.Batch decodeBatch(byte[] entry) {
    List<ShardCommand> commands = new ArrayList<>();
    long timestamp = 0;
    for (Command command : BATCH_CODEC.decode(entry).commands()) {
      commands.add(command.upgrade());
      if (command instanceof Prepare prepare) {
        timestamp = Math.max(timestamp, prepare.timestamp());
      } else if (command instanceof RaiseMaxReadTimestamp raise) {
        timestamp = Math.max(timestamp, raise.timestamp());
      } else if (command instanceof RaiseMinStartTimestamp raise) {
        timestamp = Math.max(timestamp, raise.timestamp());
      }
    }
    if (timestamp != 0) {
      commands.add(new ShardCommand.Expire(createCutoff(timestamp)));
    }
    return new ShardCommand.Batch(commands);
  }

  private static ExpiryCutoff createCutoff(long timestamp) {
    return new ExpiryCutoff(timestamp, timestamp, List.of());
  }

  public static ShardMetadata decodeMetadata(byte[] bytes) {
    Metadata metadata = METADATA_CODEC.decode(bytes);
    long timestamp = Math.max(metadata.maxTimestamp(), metadata.maxReadTimestamp());
    return new ShardMetadata(
        ShardMetadata.FORMAT_VERSION,
        metadata.firstSlot(),
        metadata.endSlot(),
        metadata.minStartTimestamp(),
        metadata.maxReadTimestamp(),
        timestamp,
        metadata.forgottenTimestamp(),
        Math.max(timestamp, ShardClock.INITIAL_TIME),
        createCutoff(timestamp),
        metadata.earliestExpiry(),
        List.of(),
        metadata.prepares().stream().map(Prepare::upgrade).toList(),
        metadata.unloggedOutcomes().stream().map(Outcome::upgrade).toList(),
        metadata.fences().stream().map(Fence::upgrade).toList(),
        List.of(),
        List.of(),
        List.of());
  }
}
