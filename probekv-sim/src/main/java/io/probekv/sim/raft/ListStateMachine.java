package io.probekv.sim.raft;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.replication.ForkIncarnations;
import io.probekv.core.replication.ReplicatedLog;
import io.probekv.core.replication.StateMachine;
import io.probekv.core.storage.KeyRange;
import io.probekv.core.storage.Store;
import io.probekv.core.storage.StoreBatch;
import io.probekv.core.storage.StoreKeys;
import io.probekv.core.storage.StoreView;
import io.probekv.protocol.wire.Codec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A splittable state machine with one list per slot. It checks all that it loads and applies
 * against a {@link ListModel}.
 */
final class ListStateMachine implements StateMachine {
  private static final int MAX_DIRTY_VALUES = 64;

  /** Appends {@code value} to {@code slot}, or splits there if {@code childGroupId} is not 0. */
  record Command(
      int slot,
      long value,
      int childGroupId,
      byte[] padding,
      @Nullable ForkIncarnations incarnations) {
    Command(int slot, long value, int childGroupId, byte[] padding) {
      this(slot, value, childGroupId, padding, null);
    }
  }

  private static final Codec<Command> CODEC = Codec.of(Command.class);

  final int groupId;
  private final @Nullable ReplicatedLog log;
  final int firstSlot;
  private final ListModel model;
  private final int[] lengths = new int[ListModel.SLOT_COUNT];
  private final List<StoreBatch> dirtyValues = new ArrayList<>();
  private int endSlot;
  private boolean isLeader;
  private boolean isClosed;

  /** Without a {@code log}, it is only a copy for {@link ListCopyEditor}. */
  ListStateMachine(int groupId, @Nullable ReplicatedLog log, Store store, ListModel model) {
    this.groupId = groupId;
    this.log = log;
    this.model = model;
    byte[] range = requireNonNull(store.get(encodeRangeKey(groupId)));
    firstSlot = range[0];
    endSlot = range[1];
    try (StoreView view = store.openView()) {
      view.scan(
          StoreKeys.getDataRange(firstSlot, endSlot),
          (key, value) -> {
            int slot = StoreKeys.decodeSlot(key, 0);
            model.checkValue(slot, lengths[slot]++, CODEC.decode(value).value());
            return true;
          });
    }
  }

  static StoreBatch createState(int groupId, int firstSlot, int endSlot) {
    return writer ->
        writer.put(encodeRangeKey(groupId), new byte[] {(byte) firstSlot, (byte) endSlot});
  }

  private static byte[] encodeRangeKey(int groupId) {
    return StoreKeys.encodeMetadataKey(groupId, "list/range");
  }

  ReplicatedLog getLog() {
    return requireNonNull(log);
  }

  boolean isLeader() {
    return isLeader;
  }

  boolean ownsSlot(int slot) {
    return !isClosed && slot >= firstSlot && slot < endSlot;
  }

  int getLength(int slot) {
    return lengths[slot];
  }

  void proposeCommand(Command command) {
    getLog()
        .propose(
            CODEC.encode(
                command.childGroupId() == 0
                    ? command
                    : new Command(
                        command.slot(),
                        0,
                        command.childGroupId(),
                        command.padding(),
                        getLog().getForkIncarnations())));
  }

  /** Applies {@code bytes} unless it is a split, and returns the command. */
  Command appendValue(byte[] bytes) {
    Command command = CODEC.decode(bytes);
    int slot = command.slot();
    if (ownsSlot(slot) && command.childGroupId() == 0) {
      byte[] key =
          StoreKeys.encodeDataKey(slot, ByteBuffer.allocate(4).putInt(lengths[slot]).array());
      model.checkValue(slot, lengths[slot]++, command.value());
      dirtyValues.add(writer -> writer.put(key, bytes));
    }
    return command;
  }

  @Override
  public void applyCommand(long index, byte[] bytes) {
    Command command = appendValue(bytes);
    int slot = command.slot();
    if (command.childGroupId() != 0 && ownsSlot(slot) && slot > firstSlot) {
      getLog()
          .forkGroup(
              command.childGroupId(),
              createState(command.childGroupId(), slot, endSlot),
              command.incarnations());
      endSlot = slot;
    }
  }

  @Override
  public void onLeadershipGained() {
    assertThat(isLeader).isFalse();
    isLeader = true;
  }

  @Override
  public void onLeadershipLost() {
    assertThat(isLeader).isTrue();
    isLeader = false;
  }

  @Override
  public StoreBatch takeCheckpoint() {
    dirtyValues.add(createState(groupId, firstSlot, endSlot));
    List<StoreBatch> changes = List.copyOf(dirtyValues);
    dirtyValues.clear();
    return writer -> changes.forEach(change -> change.writeTo(writer));
  }

  @Override
  public void onCheckpointWritten() {
    assertThat(isClosed).isFalse();
  }

  @Override
  public boolean isBacklogged() {
    return dirtyValues.size() >= MAX_DIRTY_VALUES;
  }

  @Override
  public List<KeyRange> getKeyRanges() {
    return List.of(
        StoreKeys.getMetadataRange(groupId, "list"), StoreKeys.getDataRange(firstSlot, endSlot));
  }

  @Override
  public void close() {
    assertThat(isLeader).isFalse();
    isClosed = true;
  }
}
