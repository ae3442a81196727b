package io.probekv.server.security;

import io.probekv.protocol.Printable;
import io.probekv.transport.PemFiles;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Follows a server's {@code --tls-dir}, and adopts changed files once they have proved to work. One
 * thread polls, and any may read.
 */
final class CredentialWatcher {
  private static final Logger LOG = LoggerFactory.getLogger(CredentialWatcher.class);

  /** Time alone makes a certificate valid or invalid, so unchanged files are checked again. */
  private static final int POLLS_PER_CHECK = 20;

  private final Path directory;
  private final String host;
  private final UserFileWatcher userWatcher;
  private volatile ServerCredentials credentials;
  private volatile @Nullable String problem;
  private volatile @Nullable String refusal;
  private volatile boolean isMember;
  private List<String> loadedContents;
  private List<String> checkedContents;
  private List<String> polledContents;
  private long pollCount;

  CredentialWatcher(Path directory, String host) throws IOException {
    this.directory = directory;
    this.host = host;
    loadedContents = PemFiles.readContents(directory);
    checkedContents = loadedContents;
    polledContents = loadedContents;
    credentials = ServerCredentials.loadFrom(directory);
    userWatcher =
        new UserFileWatcher(
            directory.resolve(UserFile.NAME),
            () ->
                isMember
                    && problem == null
                    && credentials.isForeignCertificate(directory.resolve("tls.crt")));
    checkCurrentCredentials();
  }

  UserFile getUsers() {
    return userWatcher.getUsers();
  }

  ServerCredentials getCredentials() {
    return credentials;
  }

  /** Returns why the credentials in use do not work, or null. */
  @Nullable String findProblem() {
    return problem;
  }

  boolean hasRefusedFiles() {
    return refusal != null || userWatcher.hasRefusedFile();
  }

  /** From now on, new credentials must not lock out the cluster's other servers. */
  void markMember() {
    isMember = true;
  }

  void pollUsers() {
    userWatcher.pollFile();
  }

  /** Loads changed certificates and keys once two polls agree, so that no copy is in progress. */
  void pollFiles() {
    boolean isCheckDue = ++pollCount % POLLS_PER_CHECK == 0;
    if (isCheckDue && (problem != null || credentials.hasExpired())) {
      checkCurrentCredentials();
    }
    try {
      List<String> contents = PemFiles.readContents(directory);
      boolean isStable = contents.equals(polledContents);
      polledContents = contents;
      if (contents.equals(loadedContents)) {
        checkedContents = contents;
        refusal = null;
      } else if (isStable && (isCheckDue || !contents.equals(checkedContents))) {
        checkedContents = contents;
        adoptCredentials(ServerCredentials.loadFrom(directory));
        loadedContents = contents;
      }
    } catch (IOException | RuntimeException e) {
      String cause = e.toString();
      if (!cause.equals(refusal)) {
        LOG.warn("Keeping the previous credentials: {}", Printable.escapeText(cause));
      }
      refusal = cause;
    }
  }

  private void adoptCredentials(ServerCredentials candidate) throws IOException {
    String newProblem = candidate.findProblem(host);
    // A problem that the server has already is no reason to prefer the previous files.
    String cause = Objects.equals(newProblem, problem) ? null : newProblem;
    if (cause == null && isMember) {
      cause = candidate.findConflict(credentials, problem == null);
    }
    if (cause != null) {
      throw new IOException(cause);
    }
    credentials = candidate;
    problem = newProblem;
    refusal = null;
    LOG.info("Reloaded the credentials in {}", directory);
  }

  private void checkCurrentCredentials() {
    String found = credentials.findProblem(host);
    if (found != null && !found.equals(problem)) {
      LOG.error("Correct the credentials in {}: {}", directory, Printable.escapeText(found));
    }
    problem = found;
  }
}
