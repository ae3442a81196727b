package io.probekv.backup;

import com.google.crypto.tink.Aead;
import com.google.crypto.tink.subtle.AesGcmJce;
import com.google.crypto.tink.subtle.Hkdf;
import io.probekv.server.backup.ObjectStoreOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Protects an object's contents and binds them to its name: with AES-256-GCM if there is a key, and
 * otherwise with a checksum. Thread-safe.
 */
public final class ObjectCipher {
  static final long NO_KEY = 0;

  private static final byte[] SIGNATURE = "probekv object 1\n".getBytes(StandardCharsets.US_ASCII);
  private static final int HEADER_BYTES = SIGNATURE.length + Long.BYTES;
  private static final int KEY_BYTES = 32;

  private final @Nullable Aead aead;
  private final long keyId;

  private ObjectCipher(@Nullable Aead aead, long keyId) {
    this.aead = aead;
    this.keyId = keyId;
  }

  /** Returns a cipher that only adds checksums if {@code keyFile} is null. */
  public static ObjectCipher loadFrom(@Nullable Path keyFile) throws IOException {
    if (keyFile == null) {
      return new ObjectCipher(null, NO_KEY);
    }
    byte[] secret = ObjectStoreOptions.readSecret(keyFile);
    try {
      return new ObjectCipher(
          new AesGcmJce(deriveKey(secret, "encryption")),
          ByteBuffer.wrap(deriveKey(secret, "id")).getLong() | 1);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException(
          "cannot use the key in " + keyFile + ": " + e.getMessage(), e);
    }
  }

  private static byte[] deriveKey(byte[] secret, String purpose) throws GeneralSecurityException {
    return Hkdf.computeHkdf(
        "HMACSHA256", secret, SIGNATURE, purpose.getBytes(StandardCharsets.US_ASCII), KEY_BYTES);
  }

  /** Identifies the key without revealing it, or is {@link #NO_KEY}. */
  public long getKeyId() {
    return keyId;
  }

  byte[] sealObject(String name, byte[] contents) {
    try {
      byte[] body =
          aead == null ? contents : aead.encrypt(contents, name.getBytes(StandardCharsets.UTF_8));
      ByteBuffer object = ByteBuffer.allocate(HEADER_BYTES + body.length + Integer.BYTES);
      object.put(SIGNATURE).putLong(keyId).put(body);
      return object.putInt(computeChecksum(name, object.array())).array();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot encrypt " + name, e);
    }
  }

  /** Returns the contents of {@code object}. Errors name it as {@code url}. */
  byte[] openObject(String name, String url, byte[] object) throws IOException {
    int end = object.length - Integer.BYTES;
    if (end < HEADER_BYTES
        || !Arrays.equals(object, 0, SIGNATURE.length, SIGNATURE, 0, SIGNATURE.length)) {
      throw new IOException(
          url + " is damaged, or is not an object of a probekv backup that this release reads");
    }
    if (ByteBuffer.wrap(object).getInt(end) != computeChecksum(name, object)) {
      throw new IOException(url + " is damaged: it was truncated, altered or renamed");
    }
    long objectKeyId = ByteBuffer.wrap(object).getLong(SIGNATURE.length);
    if (objectKeyId != keyId) {
      throw new IOException(url + " " + describeKeyMismatch(objectKeyId));
    }
    byte[] body = Arrays.copyOfRange(object, HEADER_BYTES, end);
    try {
      return aead == null ? body : aead.decrypt(body, name.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException e) {
      throw new IOException(url + " is damaged: it was altered after its encryption", e);
    }
  }

  private String describeKeyMismatch(long objectKeyId) {
    if (objectKeyId == NO_KEY) {
      return "is not encrypted, so anybody could have written it; it is read only without --backup-key-file";
    }
    return keyId == NO_KEY
        ? "is encrypted, and needs --backup-key-file"
        : "was encrypted with the key %016x, but --backup-key-file has the wrong key %016x"
            .formatted(objectKeyId, keyId);
  }

  /** Covers {@code name}, and all of {@code object} but its last 4 bytes. */
  private static int computeChecksum(String name, byte[] object) {
    CRC32C checksum = new CRC32C();
    checksum.update(name.getBytes(StandardCharsets.UTF_8));
    checksum.update(object, 0, object.length - Integer.BYTES);
    return (int) checksum.getValue();
  }
}
