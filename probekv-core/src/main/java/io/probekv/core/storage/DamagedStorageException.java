package io.probekv.core.storage;

/** Stored data that was synced is missing or fails its checksum. */
public final class DamagedStorageException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public DamagedStorageException(String message) {
    super(message);
  }

  public DamagedStorageException(String message, Throwable cause) {
    super(message, cause);
  }
}
