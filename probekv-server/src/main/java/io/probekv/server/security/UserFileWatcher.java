package io.probekv.server.security;

import io.probekv.protocol.Printable;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows {@code users.txt} separately from the certificates, so that a refused certificate delays
 * no revocation. One thread polls, and any may read.
 */
final class UserFileWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(UserFileWatcher.class);

  private final Path file;
  private final BooleanSupplier hasForeignCertificate;
  private volatile UserFile users;
  private volatile @Nullable String refusal;
  private @Nullable String loadedContent;
  private @Nullable String polledContent;

  /**
   * {@code hasForeignCertificate} tells whether {@code tls.crt} is from another cluster's
   * authority.
   */
  UserFileWatcher(Path file, BooleanSupplier hasForeignCertificate) throws IOException {
    this.file = file;
    this.hasForeignCertificate = hasForeignCertificate;
    loadedContent = UserFile.readContent(file);
    polledContent = loadedContent;
    users = parseContent(loadedContent);
  }

  UserFile getUsers() {
    return users;
  }

  boolean hasRefusedFile() {
    return refusal != null;
  }

  /** Loads a changed file once two polls agree, so that no copy is in progress. */
  void pollFile() {
    try {
      String content = UserFile.readContent(file);
      boolean isStable = Objects.equals(content, polledContent);
      polledContent = content;
      if (Objects.equals(content, loadedContent)) {
        refusal = null;
      } else if (isStable) {
        adoptContent(content);
      }
    } catch (IOException e) {
      String cause = e.toString();
      if (!cause.equals(refusal)) {
        LOG.warn("Keeping the previous credentials of the users: {}", Printable.escapeText(cause));
      }
      refusal = cause;
    }
  }

  private UserFile parseContent(@Nullable String content) throws IOException {
    if (content == null) {
      throw new IOException(file + " is missing; to revoke every user, leave it empty");
    }
    return UserFile.parseContent(file, content);
  }

  private void adoptContent(@Nullable String content) throws IOException {
    UserFile candidate = parseContent(content);
    candidate.requireWholeChange(file, users);
    if (!candidate.isEmpty()
        && !candidate.sharesPasswordWith(users)
        && hasForeignCertificate.getAsBoolean()) {
      throw new IOException(
          file
              + " belongs to another cluster: it lists no current user, and tls.crt is from another authority");
    }
    users = candidate;
    loadedContent = content;
    refusal = null;
    LOG.info("Reloaded the credentials in {}", file);
  }
}
