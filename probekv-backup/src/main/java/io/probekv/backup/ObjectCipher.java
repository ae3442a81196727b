package io.probekv.backup;

import com.google.crypto.tink.subtle.AesGcmHkdfStreaming;
import com.google.crypto.tink.subtle.Hkdf;
import io.probekv.protocol.wire.WireReader;
import io.probekv.server.backup.ObjectStoreOptions;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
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

  /** JDK 17 uses the CPU's AES instructions only after thousands of calls, so calls are small. */
  private static final int SEGMENT_BYTES = 4096;

  private final @Nullable AesGcmHkdfStreaming aead;
  private final long keyId;

  private ObjectCipher(@Nullable AesGcmHkdfStreaming aead, long keyId) {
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
          new AesGcmHkdfStreaming(
              deriveKey(secret, "encryption"), "HmacSha256", KEY_BYTES, SEGMENT_BYTES, 0),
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

  /** Returns the object that has the first {@code length} bytes of {@code contents}. */
  byte[] sealObject(String name, byte[] contents, int length) {
    int bodyBytes = aead == null ? length : Math.toIntExact(aead.expectedCiphertextSize(length));
    ByteBuffer object = ByteBuffer.allocate(HEADER_BYTES + bodyBytes + Integer.BYTES);
    object.put(SIGNATURE).putLong(keyId);
    try (OutputStream output = openBody(name, object)) {
      output.write(contents, 0, length);
    } catch (GeneralSecurityException | IOException e) {
      throw new IllegalStateException("cannot encrypt " + name, e);
    }
    if (object.remaining() != Integer.BYTES) {
      throw new IllegalStateException(
          "the body of " + name + " does not have " + bodyBytes + " bytes");
    }
    return object.putInt(computeChecksum(name, object.array())).array();
  }

  private OutputStream openBody(String name, ByteBuffer object)
      throws GeneralSecurityException, IOException {
    OutputStream body =
        new OutputStream() {
          @Override
          public void write(int value) {
            object.put((byte) value);
          }

          @Override
          public void write(byte[] bytes, int offset, int length) {
            object.put(bytes, offset, length);
          }
        };
    return aead == null
        ? body
        : aead.newEncryptingStream(body, name.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the contents of {@code object}. Errors name it as {@code url}. */
  WireReader openObject(String name, String url, byte[] object) throws IOException {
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
    if (aead == null) {
      return new WireReader(object, HEADER_BYTES, end - HEADER_BYTES);
    }
    try (InputStream input =
        aead.newDecryptingStream(
            new ByteArrayInputStream(object, HEADER_BYTES, end - HEADER_BYTES),
            name.getBytes(StandardCharsets.UTF_8))) {
      // The contents are shorter, so this reads and authenticates the last segment.
      byte[] contents = new byte[end - HEADER_BYTES];
      return new WireReader(contents, 0, input.readNBytes(contents, 0, contents.length));
    } catch (GeneralSecurityException | IOException e) {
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
