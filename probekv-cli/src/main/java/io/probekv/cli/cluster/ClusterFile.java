package io.probekv.cli.cluster;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;

/**
 * The content of {@code cluster.json}.
 *
 * @param initialized whether the cluster was initialized; if so, empty servers never initialize it
 *     again
 */
record ClusterFile(List<LocalServer> servers, ClusterSettings settings, boolean initialized) {
  static final String NAME = "cluster.json";
  private static final ObjectMapper JSON =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
          .enable(SerializationFeature.INDENT_OUTPUT);

  static ClusterFile readFrom(Path directory) throws IOException {
    Path file = directory.resolve(NAME);
    try {
      return JSON.readValue(file.toFile(), ClusterFile.class);
    } catch (JacksonException e) {
      throw new IOException(file + " is malformed: " + e.getOriginalMessage(), e);
    }
  }

  void writeTo(Path directory) throws IOException {
    replaceFile(directory.resolve(NAME), JSON.writeValueAsString(this) + "\n");
  }

  /** Replaces {@code file} so that readers see either the old or the new content. */
  static void replaceFile(Path file, String content) throws IOException {
    Files.move(
        Files.writeString(Path.of(file + ".tmp"), content), file, StandardCopyOption.ATOMIC_MOVE);
  }
}
