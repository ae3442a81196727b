package io.probekv.core.storage;

/** An atomic set of changes. It is expanded off the loop, so it may read only immutable data. */
@FunctionalInterface
public interface StoreBatch {
  void writeTo(StoreWriter writer);
}
