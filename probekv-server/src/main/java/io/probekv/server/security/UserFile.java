package io.probekv.server.security;

import io.probekv.core.auth.Grant;
import io.probekv.core.auth.Role;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The users of a cluster: one line of name, role and the password's SHA-256 digest each.
 *
 * <p>Passwords are 192 random bits, so a fast digest suffices and {@code AUTH} cannot stall a loop.
 */
final class UserFile {
  static final String NAME = "users.txt";

  private record User(Role role, byte[] passwordDigest) {}

  private final Map<String, User> usersByName = new HashMap<>();

  /** Reads {@code file}. A missing file has no users. */
  static UserFile readFrom(Path file) throws IOException {
    return parseContent(file, Objects.requireNonNullElse(readContent(file), ""));
  }

  /** Returns the text of {@code file}, or null if it is missing. */
  static @Nullable String readContent(Path file) throws IOException {
    return Files.exists(file) ? new String(Files.readAllBytes(file), StandardCharsets.UTF_8) : null;
  }

  /** Parses {@code content}. An error names {@code file}. */
  static UserFile parseContent(Path file, String content) throws IOException {
    UserFile users = new UserFile();
    List<String> lines = content.lines().toList();
    for (int index = 0; index < lines.size(); index++) {
      try {
        users.parseLine(
            lines.get(index).replaceAll("^\\uFEFF|#.*", "").replaceAll("\\h+", " ").strip());
      } catch (IllegalArgumentException e) {
        throw new IOException(file + " line " + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    return users;
  }

  static String formatLine(String name, Role role, String password) {
    return name
        + " "
        + role.getLabel()
        + " "
        + HexFormat.of().formatHex(computeDigest(password.getBytes(StandardCharsets.UTF_8)))
        + "\n";
  }

  boolean isEmpty() {
    return usersByName.isEmpty();
  }

  @Nullable Role findRole(String name) {
    User user = usersByName.get(name);
    return user == null ? null : user.role();
  }

  /** Returns the entry of user {@code name}, or null. */
  @Nullable Grant findGrant(String name) {
    User user = usersByName.get(name);
    return user == null
        ? null
        : new Grant(name, user.role(), HexFormat.of().formatHex(user.passwordDigest()));
  }

  /** Returns whether {@code text} is the password of any user. */
  boolean isPassword(String text) {
    return hasDigest(computeDigest(text.getBytes(StandardCharsets.UTF_8)));
  }

  boolean sharesPasswordWith(UserFile other) {
    return usersByName.values().stream().map(User::passwordDigest).anyMatch(other::hasDigest);
  }

  @Nullable Role authenticate(String name, byte[] password) {
    byte[] digest = computeDigest(password);
    User user = usersByName.get(name);
    return user != null && MessageDigest.isEqual(digest, user.passwordDigest())
        ? user.role()
        : null;
  }

  private boolean hasDigest(byte[] digest) {
    return usersByName.values().stream()
        .anyMatch(user -> MessageDigest.isEqual(digest, user.passwordDigest()));
  }

  private void parseLine(String line) {
    if (line.isEmpty()) {
      return;
    }
    String[] fields = line.split(" ", -1);
    if (fields.length != 3 || !fields[2].matches("\\p{XDigit}{64}")) {
      throw new IllegalArgumentException(
          "expected UTF-8 text with a name, a role and 64 hexadecimal digits, separated by spaces");
    }
    if (usersByName.put(
            fields[0], new User(Role.parseUserRole(fields[1]), HexFormat.of().parseHex(fields[2])))
        != null) {
      throw new IllegalArgumentException("user '" + fields[0] + "' appears twice");
    }
  }

  private static byte[] computeDigest(byte[] password) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(password);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
