package io.probekv.core.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.probekv.core.expiry.ExpiryCutoff;
import io.probekv.core.legacy.ShardFormat2;
import io.probekv.protocol.Key;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Decodes bytes that a build of shard format 2 wrote. */
class ShardFormat2Test {
  private static final String ENTRY = "02020400000000000000090700000000000000076401066c6f636b6564";
  private static final String METADATA =
      "020102000908006e00000000000000076401066c6f636b65643200000000";
  private static final Key LOCKED_KEY = Key.of("locked");
  private static final ExpiryCutoff CUTOFF =
      new ExpiryCutoff(
          7,
          100,
          List.of(new ExpiryCutoff.LockedValue(LOCKED_KEY, ExpiryCutoff.LockedValue.ANY_EXPIRY)));

  @Test
  void entryKeepsItsCommandsAndItsLockedKey() {
    assertThat(ShardCommand.Batch.decodeEntry(HexFormat.of().parseHex(ENTRY)).commands())
        .containsExactly(
            new ShardCommand.RaiseMaxReadTimestamp(9), new ShardCommand.Expire(CUTOFF));
    assertThat(CUTOFF.isExpired(LOCKED_KEY, 50)).isFalse();
    assertThat(CUTOFF.isExpired(Key.of("other"), 50)).isTrue();
  }

  @Test
  void metadataKeepsEveryField() {
    assertThat(ShardFormat2.decodeMetadata(HexFormat.of().parseHex(METADATA)))
        .isEqualTo(ShardMetadata.createInitial(1, 2, 9, 8, 110, CUTOFF, 50, List.of(), List.of()));
  }
}
