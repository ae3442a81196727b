package io.probekv.backup;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.Since;
import io.probekv.protocol.wire.Tag;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class NewerBackupTest {
  sealed interface FutureBlock {
    @Since(1000)
    @Tag(200)
    record Added() implements FutureBlock {}
  }

  @Test
  void blockOfANewerReleaseIsNotReportedAsDamage(@TempDir Path directory) throws IOException {
    byte[] block = Codec.of(FutureBlock.class).encode(new FutureBlock.Added());
    Path file = directory.resolve("backup");
    try (DataOutputStream output = new DataOutputStream(Files.newOutputStream(file))) {
      output.writeBytes(BackupBlock.SIGNATURE);
      output.writeInt(block.length);
      output.write(block);
      output.writeInt(BlockReader.computeChecksum(block));
    }
    try (BlockReader reader = new BlockReader(file, Files.size(file))) {
      assertThatThrownBy(reader::readBlock)
          .hasMessageContainingAll("needs a newer release", "cluster version 1000")
          .hasMessageNotContaining("damaged");
    }
  }
}
