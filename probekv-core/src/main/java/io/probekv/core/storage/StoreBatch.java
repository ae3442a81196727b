package io.probekv.core.storage;

/**
 * An atomic set of changes. It is expanded off the loop, so it may read only immutable data, and
 * again if the disk was full. It must not write from the visitor of a scan: a write may wait for
 * buffer space that the scan holds.
 */
@FunctionalInterface
public interface StoreBatch {
  void writeTo(StoreWriter writer);
}
