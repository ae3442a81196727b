package io.probekv.backup;

import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A backup's location in an object store.
 *
 * @param prefix empty, or with a final slash
 */
public record S3Location(String bucket, String prefix) {
  private static final Pattern SCHEME =
      Pattern.compile("\\s*[A-Za-z][A-Za-z0-9+.-]+:/.*", Pattern.DOTALL);
  private static final Pattern LOCATION =
      Pattern.compile("s3://([a-z0-9][a-z0-9.-]{1,61}[a-z0-9])(/[A-Za-z0-9._:=+@/-]{0,500})?");

  /**
   * Returns null for a local path. Throws for any other scheme, which must not be taken for one.
   */
  public static @Nullable S3Location parsePath(String path) {
    return SCHEME.matcher(path).matches() ? parseLocation(path) : null;
  }

  public static S3Location parseLocation(String text) {
    Matcher parts = LOCATION.matcher(text);
    if (!parts.matches() || (text + "/").matches("s3://.*(/\\.\\.?/|//.).*")) {
      throw new IllegalArgumentException(
          "'"
              + text
              + "' is a URL, but not s3://BUCKET/PREFIX with a PREFIX of up to 500 letters, digits and characters of '._:=+@/-'");
    }
    String prefix = Objects.requireNonNullElse(parts.group(2), "").replaceAll("^/|/$", "");
    return new S3Location(parts.group(1), prefix.isEmpty() ? "" : prefix + "/");
  }

  @Override
  public String toString() {
    return ("s3://" + bucket + "/" + prefix).replaceAll("/$", "");
  }
}
