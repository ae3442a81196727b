package io.probekv.server.storage;

import io.probekv.core.storage.StoreKeys;
import io.probekv.protocol.Key;
import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A Bloom filter of the users' keys that grows with them, outside the heap. RocksDB's own filters
 * cost a cache miss for each sorted run, and this one a few in all. Thread-safe.
 *
 * <p>Each <i>section</i> covers a range of slots, and is a chain of filters that double in size. A
 * key's bits in one filter are within 16 bytes, which are the same for every partition of the
 * store. A section forgets deleted keys when it is rebuilt. See journal/decisions/key-filter.md.
 */
final class KeyFilter {
  static final int SECTION_COUNT = 64;
  static final int SLOTS_PER_SECTION = Key.SLOT_COUNT / SECTION_COUNT;

  private static final int BYTES_PER_KEY = 2;
  private static final int BLOCK_BYTES = 2 * Long.BYTES;
  private static final int BITS_PER_WORD = 4;
  private static final int BIT_INDEX_WIDTH = 6;
  private static final int MIN_PAGE_BYTES = 4 << 10;
  private static final int MAX_PAGE_BYTES = 512 << 10;

  /** With this many pages, the first filters of all sections take a sixteenth of the memory. */
  private static final int MIN_PAGE_COUNT = 16 * SECTION_COUNT;

  private static final int GROUP_SIZE = 256;

  // A fingerprint is a hash above the key's first byte and its section.
  private static final int FIRST_BYTE_SHIFT = Byte.SIZE;
  private static final int HASH_SHIFT = Short.SIZE;

  private static final VarHandle KEY_WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private static final class Section {
    /** The pages of each filter. Keys are added to the last one. */
    volatile ByteBuffer[][] filters = {};

    long expectedKeyCount;
    long keyCount;
    long freeCapacity;
    boolean isOverCapacity;
  }

  /** The newest version of each section, which lacks keys until its rebuild is complete. */
  private final AtomicReferenceArray<Section> sections = new AtomicReferenceArray<>(SECTION_COUNT);

  /** The version of each section that has all of its keys. Without one, every key passes. */
  private final AtomicReferenceArray<@Nullable Section> completeSections =
      new AtomicReferenceArray<>(SECTION_COUNT);

  /** Pages are never freed, so that a reader of a replaced section cannot crash. */
  private final ArrayDeque<ByteBuffer> freePages = new ArrayDeque<>();

  private final int pageBytes;
  private final int blockIndexMask;
  private final long maxPageCount;
  private long usedPageCount;

  /** Keeps the compiler from dropping the loads. */
  @SuppressWarnings("UnusedVariable")
  private long touchedWordSum;

  /** Every section starts empty and incomplete. At {@code maxBytes}, false positives increase. */
  KeyFilter(long maxBytes) {
    pageBytes =
        Integer.highestOneBit(
            (int) Math.max(MIN_PAGE_BYTES, Math.min(MAX_PAGE_BYTES, maxBytes / MIN_PAGE_COUNT)));
    blockIndexMask = pageBytes / BLOCK_BYTES - 1;
    maxPageCount = maxBytes / pageBytes;
    for (int index = 0; index < SECTION_COUNT; index++) {
      sections.set(index, new Section());
    }
  }

  /**
   * Returns false only if the user's key was not added since its section's last rebuild started.
   */
  @SuppressWarnings("ReferenceEquality")
  boolean mayContain(byte[] key, int offset, int length) {
    long fingerprint = computeFingerprint(key, offset, length);
    Section section = completeSections.get(getSectionIndex(fingerprint));
    if (section == null || hasBits(section.filters, fingerprint)) {
      return true;
    }
    // After a rebuild, the pages may have belonged to another section.
    VarHandle.acquireFence();
    return completeSections.get(getSectionIndex(fingerprint)) != section;
  }

  /** Loads the blocks of {@code keys} into the CPU's cache, so that their misses overlap. */
  void prefetchKeys(List<byte[]> keys) {
    long[] fingerprints = new long[keys.size()];
    for (int i = 0; i < fingerprints.length; i++) {
      fingerprints[i] = computeFingerprint(keys.get(i), 0, keys.get(i).length);
    }
    touchBlocks(completeSections, fingerprints, fingerprints.length);
  }

  private void touchBlocks(
      AtomicReferenceArray<? extends @Nullable Section> versions, long[] fingerprints, int count) {
    long wordSum = 0;
    for (int i = 0; i < count; i++) {
      Section section = versions.get(getSectionIndex(fingerprints[i]));
      if (section != null) {
        for (ByteBuffer[] pages : section.filters) {
          wordSum += getPage(pages, fingerprints[i]).getLong(getBlockOffset(fingerprints[i]));
        }
      }
    }
    // A store in each call would move this object's cache line between the loops.
    if (wordSum == Long.MIN_VALUE + 1) {
      touchedWordSum = wordSum;
    }
  }

  /**
   * Starts an empty version of a section that is not being rebuilt. The previous version answers
   * lookups until {@link #completeRebuild}, unless the new one needs its memory.
   */
  synchronized void startRebuild(int index, long expectedKeyCount) {
    if (usedPageCount + countPages(expectedKeyCount) > maxPageCount) {
      releasePages(completeSections.getAndSet(index, null));
    }
    Section section = new Section();
    section.expectedKeyCount = expectedKeyCount;
    sections.set(index, section);
  }

  /** Declares that every stored key of the section has been added since its rebuild started. */
  synchronized void completeRebuild(int index) {
    releasePages(completeSections.getAndSet(index, sections.get(index)));
  }

  private void releasePages(@Nullable Section section) {
    if (section != null) {
      for (ByteBuffer[] pages : section.filters) {
        freePages.addAll(Arrays.asList(pages));
        usedPageCount -= pages.length;
      }
    }
  }

  private long countPages(long keyCount) {
    return Math.max(1, keyCount * BYTES_PER_KEY / pageBytes);
  }

  /** Returns how many distinct keys were added to the section, apart from false positives. */
  synchronized long getKeyCount(int index) {
    return sections.get(index).keyCount;
  }

  /** Returns the number of cache misses of one lookup in the section. */
  int getFilterCount(int index) {
    return sections.get(index).filters.length;
  }

  /** Returns whether the section has lacked the memory to grow. */
  synchronized boolean isOverCapacity(int index) {
    return sections.get(index).isOverCapacity;
  }

  synchronized long getAllocatedBytes() {
    return (usedPageCount + freePages.size()) * pageBytes;
  }

  /** Adds one thread's keys in groups, so that their misses in the CPU's cache overlap. */
  final class Adder {
    private final long[] fingerprints = new long[GROUP_SIZE];
    private int keyCount;

    /** The filter may lack the key until {@link #flushKeys} returns. */
    void addKey(byte[] key, int offset, int length) {
      fingerprints[keyCount++] = computeFingerprint(key, offset, length);
      if (keyCount == GROUP_SIZE) {
        flushKeys();
      }
    }

    void flushKeys() {
      touchBlocks(sections, fingerprints, keyCount);
      synchronized (KeyFilter.this) {
        for (int i = 0; i < keyCount; i++) {
          addFingerprint(fingerprints[i]);
        }
      }
      keyCount = 0;
    }
  }

  @SuppressWarnings("ReferenceEquality")
  private void addFingerprint(long fingerprint) {
    Section newest = sections.get(getSectionIndex(fingerprint));
    Section complete = completeSections.get(getSectionIndex(fingerprint));
    addToSection(newest, fingerprint);
    if (complete != null && complete != newest) {
      addToSection(complete, fingerprint);
    }
  }

  private void addToSection(Section section, long fingerprint) {
    if (hasBits(section.filters, fingerprint)) {
      return;
    }
    if (section.freeCapacity == 0) {
      addFilter(section);
    }
    section.freeCapacity--;
    section.keyCount++;
    ByteBuffer[][] filters = section.filters;
    ByteBuffer page = getPage(filters[filters.length - 1], fingerprint);
    int offset = getBlockOffset(fingerprint);
    long bitIndexes = HashCommon.murmurHash3(fingerprint);
    page.putLong(offset, page.getLong(offset) | getMask(bitIndexes));
    offset += Long.BYTES;
    page.putLong(offset, page.getLong(offset) | getMask(bitIndexes >>> Integer.SIZE));
  }

  /** Without memory for a filter of twice the size, the last one is filled beyond its capacity. */
  private void addFilter(Section section) {
    ByteBuffer[][] filters = section.filters;
    long availableCount = maxPageCount - usedPageCount;
    long pageCount =
        filters.length == 0
            ? Math.max(1, Math.min(availableCount, countPages(section.expectedKeyCount)))
            : 2L * filters[filters.length - 1].length;
    section.freeCapacity = pageCount * pageBytes / BYTES_PER_KEY;
    if (filters.length > 0 && pageCount > availableCount) {
      section.isOverCapacity = true;
      return;
    }
    ByteBuffer[] pages = new ByteBuffer[(int) pageCount];
    Arrays.setAll(pages, index -> takeEmptyPage());
    usedPageCount += pageCount;
    ByteBuffer[][] extended = Arrays.copyOf(filters, filters.length + 1);
    extended[filters.length] = pages;
    section.filters = extended;
  }

  private ByteBuffer takeEmptyPage() {
    ByteBuffer page = freePages.poll();
    if (page == null) {
      return ByteBuffer.allocateDirect(pageBytes).order(ByteOrder.nativeOrder());
    }
    for (int offset = 0; offset < pageBytes; offset += Long.BYTES) {
      page.putLong(offset, 0);
    }
    return page;
  }

  /** It has no branch on a loaded word, so that the cache misses of all filters overlap. */
  private boolean hasBits(ByteBuffer[][] filters, long fingerprint) {
    long bitIndexes = HashCommon.murmurHash3(fingerprint);
    long firstMask = getMask(bitIndexes);
    long secondMask = getMask(bitIndexes >>> Integer.SIZE);
    int offset = getBlockOffset(fingerprint);
    boolean isFound = false;
    for (ByteBuffer[] pages : filters) {
      ByteBuffer page = getPage(pages, fingerprint);
      isFound |=
          ((firstMask & ~page.getLong(offset)) | (secondMask & ~page.getLong(offset + Long.BYTES)))
              == 0;
    }
    return isFound;
  }

  private static ByteBuffer getPage(ByteBuffer[] pages, long fingerprint) {
    return pages[(int) (((fingerprint >>> Integer.SIZE) * pages.length) >>> Integer.SIZE)];
  }

  private int getBlockOffset(long fingerprint) {
    return ((int) (fingerprint >>> HASH_SHIFT) & blockIndexMask) * BLOCK_BYTES;
  }

  private static int getSectionIndex(long fingerprint) {
    return (int) fingerprint & (SECTION_COUNT - 1);
  }

  private static long getMask(long bitIndexes) {
    long mask = 0;
    for (int i = 0; i < BITS_PER_WORD; i++) {
      mask |= 1L << (bitIndexes >>> (i * BIT_INDEX_WIDTH));
    }
    return mask;
  }

  /** The 32 bits of {@link Key#hashCode} would match 2% of absent keys among 100 million. */
  private static long computeFingerprint(byte[] key, int offset, int length) {
    int end = offset + length;
    long hash = length;
    int index = offset + 1;
    for (; index + Long.BYTES <= end; index += Long.BYTES) {
      hash = HashCommon.mix(hash ^ (long) KEY_WORDS.get(key, index));
    }
    long tail = 0;
    for (; index < end; index++) {
      tail = tail << Byte.SIZE | (key[index] & 0xFF);
    }
    return HashCommon.murmurHash3(hash ^ tail) << HASH_SHIFT
        | (key[offset] & 0xFFL) << FIRST_BYTE_SHIFT
        | StoreKeys.decodeSlot(key, offset) / SLOTS_PER_SECTION;
  }
}
