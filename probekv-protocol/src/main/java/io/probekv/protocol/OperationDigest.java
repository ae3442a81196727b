package io.probekv.protocol;

import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.WireWriter;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Arrays;
import java.util.List;

/**
 * Computes the digest that an {@link IdempotencyRecord} keeps of a list of operations. Records
 * outlive releases, so the digest of the same operations must never change. Not thread-safe.
 */
public final class OperationDigest {
  private static final Codec<Operation> CODEC = Codec.of(Operation.class);
  private static final int DIGEST_BYTES = 16;
  private static final int INITIAL_BUFFER_BYTES = 256;

  private static final int MAX_RETAINED_BYTES = 64 << 10;

  private final MessageDigest sha256;
  private WireWriter output = new WireWriter(INITIAL_BUFFER_BYTES);

  public OperationDigest() {
    try {
      sha256 = MessageDigest.getInstance("SHA-256");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("every JDK provides SHA-256", e);
    }
  }

  public byte[] computeDigest(List<Operation> operations) {
    output.truncate(0);
    for (int i = 0; i < operations.size(); i++) {
      CODEC.write(output, operations.get(i));
    }
    sha256.update(output.getBuffer(), 0, output.size());
    if (output.getBuffer().length > MAX_RETAINED_BYTES) {
      output = new WireWriter(INITIAL_BUFFER_BYTES);
    }
    return Arrays.copyOf(sha256.digest(), DIGEST_BYTES);
  }
}
