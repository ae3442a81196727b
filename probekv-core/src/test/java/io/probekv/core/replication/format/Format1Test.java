package io.probekv.core.replication.format;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.protocol.cluster.Membership;
import io.probekv.protocol.peer.LogEntry;
import io.probekv.protocol.peer.RaftMessage;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Decodes bytes that the format 1 release wrote. */
class Format1Test {
  private static final Membership JOINT =
      new Membership(9, List.of(1, 2, 3, 4), List.of(5), List.of(1, 2));

  @Test
  void jointMembershipEntryKeepsItsStayingVoters() {
    assertThat(
            EntryTypes.findMembership(
                new LogEntry(1, 2, HexFormat.of().parseHex("090401020304020503"))))
        .isEqualTo(JOINT);
  }

  @Test
  void tombstoneKeepsItsTermAndMembership() {
    HardState state =
        HardState.decode(
            HexFormat.of().parseHex("0107ffffffff070000000000000000010001060b090401020304020503"));
    assertThat(state.term()).isEqualTo(7);
    assertThat(state.tombstone()).isEqualTo(new RaftMessage.Removed(6, 11, JOINT));
  }
}
