package io.probekv.core.collection;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Fixed-size records of primitive fields, addressed by integer ids. A field is named by its byte
 * offset in the record. Records contain no references, so the collector neither traces them nor
 * tracks their updates.
 *
 * <p>A new record gets the lowest free id. The live records therefore stay dense in the CPU's
 * cache, and the pages of a burst become empty and can be freed.
 */
public final class RecordPool {
  /** The id of no record. It can be read, and all of its fields are 0. */
  public static final int NONE = 0;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** A page has one record for each bit of a {@code long}. */
  private static final int PAGE_SHIFT = 6;

  private static final int PAGE_MASK = Long.SIZE - 1;
  private static final int RETAINED_PAGE_COUNT = 16;
  private static final byte[] NO_PAGE = new byte[0];

  private final int recordBytes;
  private byte[][] pages = {NO_PAGE};
  private long[] usedMasks = new long[1];

  /** Every page before this index is full. */
  private int firstOpenPageIndex;

  public RecordPool(int recordBytes) {
    this.recordBytes = recordBytes;
    allocateRecord();
  }

  /** Returns the id of a record whose fields are 0, or as they were when it was last freed. */
  public int allocateRecord() {
    int pageIndex = firstOpenPageIndex;
    while (pageIndex < usedMasks.length && usedMasks[pageIndex] == -1) {
      pageIndex++;
    }
    firstOpenPageIndex = pageIndex;
    if (pageIndex == pages.length || pages[pageIndex] == NO_PAGE) {
      allocatePage(pageIndex);
    }
    int bitIndex = Long.numberOfTrailingZeros(~usedMasks[pageIndex]);
    usedMasks[pageIndex] |= 1L << bitIndex;
    return pageIndex << PAGE_SHIFT | bitIndex;
  }

  public void freeRecord(int id) {
    usedMasks[id >>> PAGE_SHIFT] &= ~(1L << id);
    firstOpenPageIndex = Math.min(firstOpenPageIndex, id >>> PAGE_SHIFT);
  }

  /** Returns the ids of the allocated records in ascending order. */
  public IntStream streamIds() {
    return IntStream.range(NONE + 1, pages.length << PAGE_SHIFT)
        .filter(id -> (usedMasks[id >>> PAGE_SHIFT] & 1L << id) != 0);
  }

  /** Frees the empty pages, except for the first few. */
  public void trimPages() {
    int usedPageCount = RETAINED_PAGE_COUNT;
    for (int pageIndex = RETAINED_PAGE_COUNT; pageIndex < pages.length; pageIndex++) {
      if (usedMasks[pageIndex] == 0) {
        pages[pageIndex] = NO_PAGE;
      } else {
        usedPageCount = pageIndex + 1;
      }
    }
    if (usedPageCount <= pages.length / 4) {
      resizeDirectory(2 * usedPageCount);
    }
  }

  /** Returns the size of the pages. */
  public long countAllocatedBytes() {
    return Arrays.stream(pages).mapToLong(page -> page.length).sum();
  }

  /** Returns the array that contains the record {@code id}. */
  public byte[] getPage(int id) {
    return pages[id >>> PAGE_SHIFT];
  }

  /** Returns the offset of the record {@code id} in its page. */
  public int getOffset(int id) {
    return (id & PAGE_MASK) * recordBytes;
  }

  public int getInt(int id, int field) {
    return (int) INT.get(getPage(id), getOffset(id) + field);
  }

  public void setInt(int id, int field, int value) {
    INT.set(getPage(id), getOffset(id) + field, value);
  }

  public void addInt(int id, int field, int delta) {
    byte[] page = getPage(id);
    int offset = getOffset(id) + field;
    INT.set(page, offset, (int) INT.get(page, offset) + delta);
  }

  public long getLong(int id, int field) {
    return (long) LONG.get(getPage(id), getOffset(id) + field);
  }

  public void setLong(int id, int field, long value) {
    LONG.set(getPage(id), getOffset(id) + field, value);
  }

  public void addLong(int id, int field, long delta) {
    byte[] page = getPage(id);
    int offset = getOffset(id) + field;
    LONG.set(page, offset, (long) LONG.get(page, offset) + delta);
  }

  private void allocatePage(int pageIndex) {
    if (pageIndex == pages.length) {
      resizeDirectory(2 * pages.length);
    }
    pages[pageIndex] = new byte[recordBytes << PAGE_SHIFT];
  }

  private void resizeDirectory(int pageCount) {
    int keptCount = Math.min(pages.length, pageCount);
    pages = Arrays.copyOf(pages, pageCount);
    Arrays.fill(pages, keptCount, pageCount, NO_PAGE);
    usedMasks = Arrays.copyOf(usedMasks, pageCount);
  }
}
