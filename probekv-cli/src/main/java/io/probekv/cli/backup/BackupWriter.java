package io.probekv.cli.backup;

import io.probekv.protocol.wire.Codec;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.zip.CRC32C;

/**
 * Writes a backup file. Each block's checksum also covers all earlier blocks, so their order is
 * protected.
 */
final class BackupWriter implements Closeable {
  static final Codec<BackupBlock> CODEC = Codec.of(BackupBlock.class);
  private final CRC32C checksum = new CRC32C();
  private final DataOutputStream output;

  BackupWriter(OutputStream destination) throws IOException {
    output = new DataOutputStream(new BufferedOutputStream(destination));
    output.writeBytes(BackupBlock.SIGNATURE);
  }

  void writeBlock(BackupBlock block) throws IOException {
    byte[] bytes = CODEC.encode(block);
    checksum.update(bytes);
    output.writeInt(bytes.length);
    output.write(bytes);
    output.writeInt((int) checksum.getValue());
  }

  @Override
  public void close() throws IOException {
    output.close();
  }
}
