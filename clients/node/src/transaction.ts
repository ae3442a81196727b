import type { Attempt } from "./attempt.js";
import {
  type Argument,
  type Data,
  decodeInteger,
  decodeOptionalText,
  encodeData,
  encodeInteger,
  Operations,
  toBytes,
} from "./operations.js";
import { encodeScanOptions, parsePage, type ScanEntry, type ScanOptions, type ScanPage } from "./scan.js";

export interface ReadOptions {
  /** Takes exclusive locks instead of shared ones. A read-only transaction takes none. */
  forUpdate?: boolean;
}

/** A value, null for a delete, or a delta. */
type Write = Argument | null | bigint;

function toMapKey(key: Argument): string {
  return toBytes(key).toString("latin1");
}

function applyWrite(value: Buffer | null, write: Write): Buffer | null {
  if (write === null) {
    return null;
  }
  return Buffer.from(typeof write === "bigint" ? encodeInteger(decodeInteger(value) + write) : write);
}

/** The argument of a transaction's function. It reads its own writes, and sends them with the commit. */
export class Transaction extends Operations {
  readonly #attempt: Attempt;
  readonly #initialValues: Map<string, Buffer | null>;
  readonly #writes = new Map<string, Write[]>();

  /** @internal */
  constructor(attempt: Attempt, initialKeys: Argument[], initialValues: (Buffer | null)[]) {
    super();
    this.#attempt = attempt;
    this.#initialValues = new Map(initialKeys.map((key, index) => [toMapKey(key), initialValues[index]]));
  }

  async get(key: Data, options?: ReadOptions): Promise<string | null> {
    return decodeOptionalText(await this.getBytes(key, options));
  }

  async getInt(key: Data, options?: ReadOptions): Promise<bigint> {
    return decodeInteger(await this.getBytes(key, options));
  }

  async getBytes(key: Data, options?: ReadOptions): Promise<Buffer | null> {
    return (await this.getAllBytes([key], options))[0];
  }

  async getAll(keys: readonly Data[], options?: ReadOptions): Promise<(string | null)[]> {
    return (await this.getAllBytes(keys, options)).map(decodeOptionalText);
  }

  async getAllBytes(keys: readonly Data[], { forUpdate = false }: ReadOptions = {}): Promise<(Buffer | null)[]> {
    this.#attempt.checkOpen();
    const encodedKeys = keys.map(encodeData);
    const mapKeys = encodedKeys.map(toMapKey);
    // The read must not see writes that follow it while it is pending.
    const writes = mapKeys.map((key) => this.#writes.get(key)?.slice() ?? []);
    const values = mapKeys.every((key) => this.#initialValues.has(key))
      ? mapKeys.map((key) => this.#initialValues.get(key) ?? null)
      : await this.#attempt.readValues(encodedKeys, forUpdate);
    return values.map((value, index) => writes[index].reduce<Buffer | null>(applyWrite, value));
  }

  /** Needs a read-only transaction. A prefix with a hash tag is scanned in byte order. */
  async *scan(prefix: Data, options: ScanOptions = {}): AsyncGenerator<ScanEntry, void, void> {
    let { cursor } = options;
    do {
      const page = await this.scanPage(prefix, { ...options, cursor });
      yield* page.entries;
      cursor = page.nextCursor;
    } while (cursor !== undefined);
  }

  async scanPage(prefix: Data, options: ScanOptions = {}): Promise<ScanPage> {
    return parsePage(await this.#attempt.readPage(encodeData(prefix), encodeScanOptions(options)));
  }

  /** Validates the reads, writes nothing and rejects with CONDITION_FAILED. An idempotency record keeps the decline. */
  decline(reason: string): Promise<never> {
    return this.#attempt.decline(encodeData(reason));
  }

  /** @internal */
  protected override appendOperation(name: string, key: Data, ...operands: Argument[]): this {
    this.#attempt.checkOpen();
    const mapKey = toMapKey(encodeData(key));
    if (name.startsWith("ADD")) {
      const writes = this.#writes.get(mapKey) ?? [];
      writes.push(BigInt(operands[0].toString()));
      this.#writes.set(mapKey, writes);
    } else if (!name.startsWith("IF")) {
      this.#writes.set(mapKey, [operands.at(-1) ?? null]);
    }
    return super.appendOperation(name, key, ...operands);
  }
}
