package io.probekv.server.storage;

import io.probekv.protocol.cluster.ClusterMap;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The contents of {@code identity.properties}.
 *
 * @param hasChecksum false for a file from version 0.1.0, in which a flipped bit can go unnoticed
 */
record IdentityFile(ServerIdentity identity, boolean hasChecksum) {
  static final String NAME = "identity.properties";

  private static final char FORMAT_VERSION = '3';

  /** A directory of an older version opens, and is upgraded before its storage is. */
  private static final List<Character> READABLE_VERSIONS = List.of('1', '2', FORMAT_VERSION);

  private static final Pattern VERSION_LINE = Pattern.compile("(?m)^format_version *= *([0-9]+)$");
  private static final Pattern CONTENTS =
      Pattern.compile(
          "(?:checksum=(?<checksum>[0-9a-f]{8})\n)?(?<body>format_version=[1-3]\n"
              + "cluster_id=(?<cluster>[0-9a-f]{1,16})\nserver_id=(?<server>[0-9]{1,9})\n)");

  /** The checksum comes first, so that a truncated file never passes as one without a checksum. */
  static String formatText(ServerIdentity identity) {
    String body =
        String.join(
            "\n",
            "format_version=" + FORMAT_VERSION,
            "cluster_id=" + ClusterMap.formatClusterId(identity.clusterId()),
            "server_id=" + identity.serverId(),
            "");
    return "checksum=" + computeChecksum(body) + "\n" + body;
  }

  /** Returns null if {@code text} is damaged. */
  static @Nullable IdentityFile parseText(String text) {
    Matcher matcher = CONTENTS.matcher(text);
    if (!matcher.matches()) {
      return null;
    }
    String checksum = matcher.group("checksum");
    if (checksum != null && !checksum.equals(computeChecksum(matcher.group("body")))) {
      return null;
    }
    return new IdentityFile(
        ServerIdentity.parseIds(matcher.group("cluster"), matcher.group("server")),
        checksum != null);
  }

  /**
   * Throws if {@code text} names another format version, unless its checksum proves that to be one
   * flipped bit.
   */
  static void checkVersion(Path file, String text) throws IOException {
    Matcher matcher = VERSION_LINE.matcher(text);
    if (!matcher.find()) {
      return;
    }
    String version = matcher.group(1);
    for (char readable : READABLE_VERSIONS) {
      IdentityFile original =
          parseText(
              text.substring(0, matcher.start(1)) + readable + text.substring(matcher.end(1)));
      int flippedBitCount =
          version.length() == 1 ? Integer.bitCount(version.charAt(0) ^ readable) : -1;
      if (flippedBitCount == 0
          || (flippedBitCount == 1 && original != null && original.hasChecksum())) {
        return;
      }
    }
    throw new IOException(
        file + " has format_version " + version + "; this release reads " + READABLE_VERSIONS);
  }

  /**
   * Returns whether the damaged {@code text} is recognizable as the remainder of an identity file.
   */
  static boolean isRecognizable(String text) {
    String remainder = text.replace("\0", "");
    return "checksum=".startsWith(remainder)
        || "format_version=1\n".startsWith(remainder)
        || remainder.startsWith("checksum=")
        || READABLE_VERSIONS.stream()
            .anyMatch(version -> remainder.contains("format_version=" + version + "\n"));
  }

  private static String computeChecksum(String body) {
    CRC32C checksum = new CRC32C();
    checksum.update(body.getBytes(StandardCharsets.ISO_8859_1));
    return String.format(Locale.ROOT, "%08x", checksum.getValue());
  }
}
