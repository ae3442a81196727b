package io.probekv.backup;

import io.probekv.protocol.wire.Codec;
import io.probekv.protocol.wire.MalformedMessageException;
import io.probekv.protocol.wire.UnsupportedVersionException;
import io.probekv.protocol.wire.WireWriter;
import java.io.Closeable;
import java.io.IOException;
import org.jspecify.annotations.Nullable;

/** Reads and writes the records of a backup as sealed objects. Thread-safe. */
record BackupObjects(S3Location location, ObjectStore store, ObjectCipher cipher)
    implements Closeable {
  <T> void writeRecord(String name, Codec<T> codec, T value) throws IOException {
    writeRecord(name, codec, value, 0);
  }

  /** Likewise, for a value whose encoding has about {@code expectedBytes}. */
  <T> void writeRecord(String name, Codec<T> codec, T value, int expectedBytes) throws IOException {
    WireWriter output = new WireWriter(expectedBytes);
    codec.write(output, value);
    store.putObject(name, cipher.sealObject(name, output.getBuffer(), output.size()));
  }

  /** Of several writers of {@code name}, the first one wins. */
  <T> void writeRecordIfAbsent(String name, Codec<T> codec, T value) throws IOException {
    byte[] bytes = codec.encode(value);
    store.putObjectIfAbsent(name, cipher.sealObject(name, bytes, bytes.length));
  }

  <T> @Nullable T findRecord(String name, Codec<T> codec) throws IOException {
    byte[] object = store.getObject(name);
    String url = location + "/" + name;
    try {
      return object == null ? null : codec.decode(cipher.openObject(name, url, object));
    } catch (UnsupportedVersionException e) {
      throw new IOException(url + " needs a newer release: " + e.getMessage(), e);
    } catch (MalformedMessageException e) {
      throw new IOException(url + " is damaged: " + e.getMessage(), e);
    }
  }

  <T> T readRecord(String name, Codec<T> codec) throws IOException {
    T value = findRecord(name, codec);
    if (value == null) {
      throw new IOException(
          "backup " + location + " is incomplete: " + location + "/" + name + " is missing");
    }
    return value;
  }

  @Override
  public void close() throws IOException {
    store.close();
  }
}
