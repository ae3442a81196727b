// The arguments and results of scans.

import { type Argument, type Data, decodeText, encodeData, encodeInteger } from "./operations.js";
import { SLOT_COUNT } from "./routing.js";

const FIRST_CURSOR = "0";
const DEFAULT_PAGE_SIZE = 1000;

export interface ScanOptions {
  /** The `nextCursor` of an earlier page, or a result of `divideSlots`. */
  cursor?: string;
  pageSize?: number;
  /** The inclusive lower bound, which is a whole key. It needs a prefix with a hash tag, as `end` and `reverse` do. */
  start?: Data;
  /** The exclusive upper bound. */
  end?: Data;
  reverse?: boolean;
}

export class ScanEntry {
  constructor(
    readonly keyBytes: Buffer,
    readonly valueBytes: Buffer,
  ) {}

  get key(): string {
    return decodeText(this.keyBytes);
  }

  get value(): string {
    return decodeText(this.valueBytes);
  }
}

/** Any page may be empty. The last one has no `nextCursor`. */
export interface ScanPage {
  entries: ScanEntry[];
  nextCursor: string | undefined;
}

export function encodeScanOptions(options: ScanOptions): Argument[] {
  const { cursor = FIRST_CURSOR, pageSize = DEFAULT_PAGE_SIZE, start, end, reverse } = options;
  return [
    encodeData(cursor),
    ...["COUNT", encodeInteger(pageSize)],
    ...(start === undefined ? [] : ["FROM", encodeData(start)]),
    ...(end === undefined ? [] : ["TO", encodeData(end)]),
    ...(reverse ? ["REVERSE"] : []),
  ];
}

export function parsePage(reply: unknown): ScanPage {
  const [cursor, items] = reply as [Buffer, Buffer[]];
  return {
    entries: Array.from({ length: items.length / 2 }, (_, i) => new ScanEntry(items[2 * i], items[2 * i + 1])),
    nextCursor: cursor.toString() === FIRST_CURSOR ? undefined : cursor.toString(),
  };
}

/** Returns the first cursors of `count` scans that together read every key once. */
export function divideSlots(count: number): string[] {
  if (!Number.isInteger(count) || count < 1 || count > SLOT_COUNT) {
    throw new RangeError(`count ${count} is outside 1 to ${SLOT_COUNT}`);
  }
  const getLimit = (index: number): number => Math.floor((index * SLOT_COUNT) / count);
  const formatSlot = (slot: number): string => slot.toString(16).padStart(4, "0");
  return Array.from({ length: count }, (_, i) => `02${formatSlot(getLimit(i + 1) - 1)}01${formatSlot(getLimit(i))}`);
}
