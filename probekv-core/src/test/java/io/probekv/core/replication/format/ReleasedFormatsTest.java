package io.probekv.core.replication.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.shard.state.ShardCommand;
import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.LogPosition;
import io.probekv.protocol.peer.RaftMessage;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Each parameterized test's first input was encoded by commit eea03ff, and its second by both
 * c272b4d and f4813b2. The other tests' inputs were encoded by 575246bb.
 */
class ReleasedFormatsTest {
  private static final Membership JOINT =
      new Membership(9, List.of(1, 2, 3, 4), List.of(5), List.of(1, 2));
  private static final RaftMessage.ForkPoint FORK_POINT =
      new RaftMessage.ForkPoint(2, 30, 5, List.of());

  @ParameterizedTest
  @CsvSource({"2, 090401020304020503", "3, 0904010203040105020102"})
  void jointMembershipEntryKeepsItsStayingVoters(int entryType, String hex) {
    LogEntry entry = new LogEntry(1, entryType, HexFormat.of().parseHex(hex));
    assertThat(EntryTypes.findMembership(entry)).isEqualTo(JOINT);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0107ffffffff070000000000000000010001060b090401020304020503",
        "0207ffffffff0700000000000000000100000001060b0904010203040105020102"
      })
  void tombstoneKeepsItsTermAndMembership(String hex) {
    HardState state = HardState.decode(HexFormat.of().parseHex(hex));
    assertThat(state.term()).isEqualTo(7);
    assertThat(state.tombstone()).isEqualTo(new RaftMessage.Removed(6, 11, JOINT));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "0106070b090401020304020503000000000000004d00",
        "0206070b0904010203040105020102000000000000004d000000"
      })
  void checkpointRecordKeepsItsPositionAndMembership(String hex) {
    assertThat(ReplicaRecord.decode(HexFormat.of().parseHex(hex)))
        .isEqualTo(
            ReplicaRecord.createInitial(6, 1, JOINT, 77)
                .withCompleteState(new LogPosition(7, 11), JOINT));
  }

  @Test
  void checkpointRecordOfChildKeepsItsForkPoint() {
    String hex = "ff00011c020601010104010203040105020102000000000000004d01021e000001020105";
    assertThat(ReplicaRecord.decode(HexFormat.of().parseHex(hex)))
        .isEqualTo(ReplicaRecord.createInitial(6, 1, JOINT, 77).withParent(FORK_POINT, List.of()));
  }

  @Test
  void unconfirmedTombstoneKeepsItsEpochAndHistory() {
    String hex =
        "ff0001210200ffffffff0700000000000000000100000001060b0904010203040105020102"
            + "010209030101000001021e05";
    HardState state = HardState.decode(HexFormat.of().parseHex(hex));
    assertThat(state.tombstone())
        .isEqualTo(new RaftMessage.Removed(6, 11, JOINT, 3, true, List.of()));
    assertThat(state.getHistory()).isEqualTo(ReplicaHistory.EMPTY.withForkPoint(FORK_POINT));
  }

  @Test
  void laterCommandOfBatchKeepsItsAddedComponent() {
    String hex = "ff000114030204000000000000000511000000000000000601020101";
    assertThat(ShardCommand.Batch.CODEC.decode(HexFormat.of().parseHex(hex)).commands())
        .containsExactly(
            new ShardCommand.RaiseMaxReadTimestamp(5), new ShardCommand.CloseTimestamp(6, true));
  }
}
