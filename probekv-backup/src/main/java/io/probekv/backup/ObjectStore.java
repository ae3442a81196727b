package io.probekv.backup;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Whole objects under one location. Names are relative to it. Thread-safe. */
interface ObjectStore extends Closeable {
  /** Returns null if the object does not exist. */
  byte @Nullable [] getObject(String name) throws IOException;

  /** Creates or replaces an object atomically. */
  void putObject(String name, byte[] contents) throws IOException;

  /** Creates an object, unless it exists. A store without conditional writes replaces it. */
  void putObjectIfAbsent(String name, byte[] contents) throws IOException;

  /** Lists the names that start with {@code directory} and a slash, without those. */
  List<String> listObjects(String directory) throws IOException;
}
