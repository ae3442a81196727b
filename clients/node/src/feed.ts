// The change feed.

import { randomBytes } from "node:crypto";
import { Call, type CallContext } from "./call.js";
import { type Argument, type Data, decodeOptionalText, decodeText, encodeData, encodeInteger } from "./operations.js";

const MAX_POLL_MS = 30_000;

export interface FeedOptions {
  /** Continues after this cursor. Without it, the feed starts now. */
  cursor?: string | null;
  prefixes?: readonly Data[];
  partition?: { index: number; count: number };
  maxCommitCount?: number;
}

interface WriteFields {
  op: "put" | "delete" | "add";
  key?: string;
  key_base64?: string;
  value?: string;
  value_base64?: string;
  delta?: string;
  ttl_ms?: number;
  idempotency_record?: boolean;
}

function parseBytes(text: string | undefined, base64: string | undefined): Buffer | null {
  if (text !== undefined) {
    return Buffer.from(text);
  }
  return base64 === undefined ? null : Buffer.from(base64, "base64");
}

export class FeedWrite {
  readonly op: "put" | "delete" | "add";
  readonly keyBytes: Buffer;
  readonly valueBytes: Buffer | null;
  readonly delta: bigint | null;
  readonly ttlMs: number | null;
  readonly isIdempotencyRecord: boolean;

  /** @internal */
  constructor(fields: WriteFields) {
    this.op = fields.op;
    this.keyBytes = parseBytes(fields.key, fields.key_base64)!;
    this.valueBytes = parseBytes(fields.value, fields.value_base64);
    this.delta = fields.delta === undefined ? null : BigInt(fields.delta);
    this.ttlMs = fields.ttl_ms ?? null;
    this.isIdempotencyRecord = fields.idempotency_record ?? false;
  }

  get key(): string {
    return decodeText(this.keyBytes);
  }

  get value(): string | null {
    return decodeOptionalText(this.valueBytes);
  }
}

export interface FeedCommit {
  id: string;
  /** Microseconds of the cluster's time. */
  timestamp: number;
  writes: FeedWrite[];
}

/** Save `cursor` together with the output of `commits`, also if there are none. */
export interface FeedBatch {
  cursor: string;
  commits: FeedCommit[];
}

function parseCommit(line: Buffer): FeedCommit {
  // JSON.parse would round a delta above 2^53. The pattern cannot match within a string, whose quotes are escaped.
  const json = line.toString().replaceAll(/"delta":(-?\d+)/g, '"delta":"$1"');
  const { id, timestamp, writes } = JSON.parse(json) as { id: string; timestamp: number; writes: WriteFields[] };
  return { id, timestamp, writes: writes.map((fields) => new FeedWrite(fields)) };
}

/** Delivers each commit after its cursor once, through failovers. It needs no closing. */
export class Subscription {
  cursor: string;
  readonly #context: CallContext;
  readonly #arguments: Argument[];
  /** A server reads ahead for its consumers, so all polls go to the leader of one arbitrary key. */
  readonly #routingKey = randomBytes(8);
  #isPolling = false;

  private constructor(context: CallContext, { cursor, prefixes = [], partition, maxCommitCount = 1000 }: FeedOptions) {
    this.cursor = cursor ?? "$";
    this.#context = context;
    this.#arguments = [
      ...["COUNT", encodeInteger(maxCommitCount)],
      ...prefixes.flatMap((prefix) => ["PREFIX", encodeData(prefix)]),
      ...(partition ? ["PARTITION", encodeInteger(partition.index), encodeInteger(partition.count)] : []),
    ];
  }

  /** @internal */
  static async open(context: CallContext, options: FeedOptions): Promise<Subscription> {
    const subscription = new Subscription(context, options);
    if (subscription.cursor === "$") {
      // A blocking read from "$" would skip commits if it were retried.
      await subscription.#readBatch([]);
    }
    return subscription;
  }

  /** Waits up to `timeoutMs` for a commit. After an error, the cursor is unchanged. */
  async poll(timeoutMs = 1000): Promise<FeedBatch> {
    if (!(timeoutMs > 0 && timeoutMs <= MAX_POLL_MS)) {
      throw new RangeError(`timeoutMs ${timeoutMs} is not above 0 and at most ${MAX_POLL_MS}`);
    }
    if (this.#isPolling) {
      throw new Error("an earlier poll of this subscription is pending");
    }
    this.#isPolling = true;
    try {
      return await this.#readBatch(["BLOCK", encodeInteger(Math.ceil(timeoutMs))]);
    } finally {
      this.#isPolling = false;
    }
  }

  async #readBatch(block: Argument[]): Promise<FeedBatch> {
    const command = ["FEED.READ", encodeData(this.cursor), ...this.#arguments, ...block] as const;
    const reply = await new Call(this.#context).runCommand(this.#routingKey, () => command, false);
    const [cursor, lines] = reply as [Buffer, Buffer[]];
    const commits = lines.map(parseCommit);
    this.cursor = cursor.toString();
    return { cursor: this.cursor, commits };
  }
}
