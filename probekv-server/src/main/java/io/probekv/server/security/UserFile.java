package io.probekv.server.security;

import io.probekv.core.auth.Grant;
import io.probekv.core.auth.KeyPatterns;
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
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The users of a cluster: one line of name, role and the password's SHA-256 digest each, and then
 * its attributes.
 *
 * <p>Passwords are 192 random bits, so a fast digest suffices and {@code AUTH} cannot stall a loop.
 */
final class UserFile {
  static final String NAME = "users.txt";

  /**
   * Starts a line with attributes. Release 1.1.0 takes it for a comment and refuses the user.
   * Without it, that release would refuse the file, and keep the user's earlier rights.
   */
  private static final String ATTRIBUTES_MARKER = "#since-1.2";

  /** A comment for release 1.2.0, whose files need no final line break. */
  private static final String LINE_BREAK_NOTICE =
      "# This file must end with a line break, which shows that its last line is whole.";

  /** A pattern may contain '#', so a comment after attributes needs a space before it. */
  private static final Pattern USER_LINE =
      Pattern.compile(
          "([^ #]+) ([^ #]+) (\\p{XDigit}{64})(?:#.*|((?: [^ #][^ ]*)*+)(?: #.*)?)",
          Pattern.DOTALL);

  private record User(Grant grant, byte[] passwordDigest) {}

  private final Map<String, User> usersByName = new HashMap<>();

  /** The user of a last line without a line break, or null. */
  private @Nullable Grant unterminatedGrant;

  private boolean isLastLineMarked;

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
    Grant lastGrant = null;
    for (int index = 0; index < lines.size(); index++) {
      try {
        lastGrant =
            users.parseLine(
                lines.get(index).replaceAll("^\\uFEFF", "").replaceAll("\\h+", " ").strip());
      } catch (IllegalArgumentException e) {
        throw new IOException(file + " line " + (index + 1) + ": " + e.getMessage(), e);
      }
    }
    if (lastGrant != null && !content.endsWith("\n") && !content.endsWith("\r")) {
      if (content.contains(LINE_BREAK_NOTICE)) {
        throw createTruncationError(file, lastGrant);
      }
      users.unterminatedGrant = lastGrant;
    }
    return users;
  }

  /**
   * Throws if the last line may have lost attributes, or a part of them, and would change what
   * {@code loaded} grants.
   */
  void requireWholeChange(Path file, UserFile loaded) throws IOException {
    Grant grant = unterminatedGrant;
    Grant previous = grant == null ? null : loaded.findGrant(grant.user());
    if (grant != null
        && !grant.equals(previous)
        && (isLastLineMarked
            || grant.isRestricted()
            || (previous != null && previous.isRestricted()))) {
      throw createTruncationError(file, grant);
    }
  }

  private static IOException createTruncationError(Path file, Grant grant) {
    return new IOException(
        file
            + " may be truncated: the line of user '"
            + grant.user()
            + "' has no line break; copy the file again, or end it with one");
  }

  /** Returns {@code content} with {@code line}, which is a result of {@link #formatLine}. */
  static String appendLine(String content, String line) {
    boolean needsNotice =
        line.startsWith(ATTRIBUTES_MARKER) && !content.contains(LINE_BREAK_NOTICE);
    return (content.isBlank() ? "" : content.stripTrailing() + "\n")
        + (needsNotice ? LINE_BREAK_NOTICE + "\n" : "")
        + line;
  }

  static String formatLine(String name, Role role, String password) {
    return formatLine(name, role, password, KeyPatterns.ALL, false);
  }

  static String formatLine(
      String name, Role role, String password, KeyPatterns keys, boolean isBatch) {
    String digest =
        HexFormat.of().formatHex(computeDigest(password.getBytes(StandardCharsets.UTF_8)));
    Grant grant = new Grant(name, role, digest, keys, isBatch);
    return (grant.isRestricted() ? ATTRIBUTES_MARKER + " " : "")
        + String.join(" ", name, role.getLabel(), digest)
        + formatAttributes(grant)
        + "\n";
  }

  /** Returns each attribute of {@code grant} after a space. */
  static String formatAttributes(Grant grant) {
    return (grant.keys().isLimited() ? " keys=" + grant.keys() : "")
        + (grant.isBatch() ? " priority=batch" : "");
  }

  List<Grant> listGrants() {
    return usersByName.values().stream().map(User::grant).toList();
  }

  boolean isEmpty() {
    return usersByName.isEmpty();
  }

  @Nullable Role findRole(String name) {
    User user = usersByName.get(name);
    return user == null ? null : user.grant().role();
  }

  /** Returns the entry of user {@code name}, or null. */
  @Nullable Grant findGrant(String name) {
    User user = usersByName.get(name);
    return user == null ? null : user.grant();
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
        ? user.grant().role()
        : null;
  }

  private boolean hasDigest(byte[] digest) {
    return usersByName.values().stream()
        .anyMatch(user -> MessageDigest.isEqual(digest, user.passwordDigest()));
  }

  /** Returns the user that {@code line} adds, or null for a comment or a blank line. */
  private @Nullable Grant parseLine(String line) {
    boolean isMarked = line.toLowerCase(Locale.ROOT).startsWith(ATTRIBUTES_MARKER);
    isLastLineMarked = isMarked;
    if (!isMarked && (line.isEmpty() || line.startsWith("#"))) {
      return null;
    }
    Matcher fields =
        USER_LINE.matcher(isMarked ? line.substring(ATTRIBUTES_MARKER.length()).strip() : line);
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "expected UTF-8 text with a name, a role and 64 hexadecimal digits, separated by spaces");
    }
    String name = fields.group(1);
    Map<String, String> attributes =
        parseAttributes(Objects.requireNonNullElse(fields.group(4), ""));
    String keys = attributes.get("keys");
    Grant grant =
        new Grant(
            name,
            Role.parseUserRole(fields.group(2)),
            fields.group(3).toLowerCase(Locale.ROOT),
            keys == null ? KeyPatterns.ALL : KeyPatterns.parseList(keys),
            Grant.isBatchPriority(attributes.getOrDefault("priority", "normal")));
    if (usersByName.put(name, new User(grant, HexFormat.of().parseHex(fields.group(3)))) != null) {
      throw new IllegalArgumentException("user '" + name + "' appears twice");
    }
    return grant;
  }

  private static Map<String, String> parseAttributes(String text) {
    Map<String, String> valuesByName = new HashMap<>();
    for (String field : text.replaceAll(" ?, ?", ",").split(" ", -1)) {
      String[] parts = field.split("=", 2);
      String name = parts[0].toLowerCase(Locale.ROOT);
      // The field is not quoted, because it may be a password.
      if (!field.isEmpty()
          && (parts.length < 2
              || !Set.of("keys", "priority").contains(name)
              || valuesByName.put(name, parts[1]) != null)) {
        throw new IllegalArgumentException(
            "expected only keys=PATTERN,... and priority=batch after the digest, each once and without spaces");
      }
    }
    return valuesByName;
  }

  private static byte[] computeDigest(byte[] password) {
    try {
      return MessageDigest.getInstance("SHA-256").digest(password);
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
