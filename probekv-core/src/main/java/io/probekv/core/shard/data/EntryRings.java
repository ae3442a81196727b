package io.probekv.core.shard.data;

/**
 * The two rings that hold the entries of a {@link ValueTable}, and the addresses by which its index
 * refers to them. An address is a ring's number above the low bits of a line number.
 */
final class EntryRings {
  private static final int LINE_SHIFT = Integer.numberOfTrailingZeros(TableEntry.LINE_BYTES);
  private static final int LINE_MASK = (1 << 30) - 1;
  private static final int JOURNAL_FLAG = 1 << 30;
  private static final int RESIDENT_FLAG = 1 << 31;
  private static final long POSITION_MASK = ((LINE_MASK + 1L) << LINE_SHIFT) - 1;

  /**
   * Every changed entry in the order of its first write after a checkpoint, and large loaded ones.
   */
  final SegmentRing journal;

  /** Small entries, and large ones that were used again. */
  final SegmentRing resident;

  /** Selects the ring of an address without a branch, which would be mispredicted. */
  private final SegmentRing[] ringsBySign;

  /** The size of the replaced entries in {@link #resident}. */
  long residentGarbageBytes;

  EntryRings(SegmentPool pool) {
    journal = new SegmentRing(pool);
    resident = new SegmentRing(pool);
    ringsBySign = new SegmentRing[] {journal, resident};
  }

  static boolean isResident(int address) {
    return address < 0;
  }

  static int toAddress(boolean isResident, long position) {
    return (isResident ? RESIDENT_FLAG : JOURNAL_FLAG)
        | ((int) (position >>> LINE_SHIFT) & LINE_MASK);
  }

  SegmentRing getRing(boolean isResident) {
    return isResident ? resident : journal;
  }

  long getPosition(int address) {
    return getRing(isResident(address)).expandPosition(getLowBits(address), POSITION_MASK);
  }

  TableEntry moveEntry(TableEntry entry, int address) {
    return entry.moveTo(ringsBySign[address >>> 31], getLowBits(address));
  }

  /** Loads the key of an entry into the CPU's cache. Most resident entries have one line. */
  int touchEntry(int address) {
    SegmentRing ring = ringsBySign[address >>> 31];
    byte[] segment = ring.getSegment(getLowBits(address));
    int offset = ring.getOffset(getLowBits(address));
    int lastOffset = offset + (~address >>> 31) * TableEntry.LINE_BYTES;
    return segment[offset] + segment[Math.min(lastOffset, segment.length - 1)];
  }

  long getUsedBytes() {
    return journal.getUsedBytes() + resident.getUsedBytes();
  }

  private static long getLowBits(int address) {
    return (long) (address & LINE_MASK) << LINE_SHIFT;
  }
}
