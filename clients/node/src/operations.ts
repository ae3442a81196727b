// Writes and conditions, and the encoding of their arguments.

/** A key or a value. Text is stored as UTF-8. */
export type Data = string | Uint8Array;
/** A signed 64-bit integer. A number must be a safe integer. */
export type Integer = number | bigint;
export type Argument = string | Buffer;

const UTF8_DECODER = new TextDecoder("utf-8", { fatal: true, ignoreBOM: true });

/** Copies bytes, because a retry must send what the first attempt did. */
export function encodeData(data: Data): Argument {
  if (data instanceof Uint8Array) {
    return Buffer.from(data);
  }
  if (typeof data !== "string") {
    throw new TypeError(`expected a string or a Uint8Array, got ${typeof data}`);
  }
  if (!data.isWellFormed()) {
    throw new RangeError("the string has an unpaired surrogate, which UTF-8 cannot encode");
  }
  return data;
}

export function toBytes(argument: Argument): Buffer {
  return typeof argument === "string" ? Buffer.from(argument) : argument;
}

export function encodeInteger(value: Integer): string {
  if (typeof value === "bigint" ? BigInt.asIntN(64, value) !== value : !Number.isSafeInteger(value)) {
    throw new RangeError(`${value} is neither a safe integer nor a bigint of 64 bits`);
  }
  return String(value);
}

/** Throws instead of replacing bytes that are not UTF-8. */
export function decodeText(value: Buffer): string {
  return UTF8_DECODER.decode(value);
}

export function decodeOptionalText(value: Buffer | null): string | null {
  return value && decodeText(value);
}

/** A missing key counts as 0. */
export function decodeInteger(value: Buffer | null): bigint {
  const text = value?.toString("latin1") ?? "0";
  if (!/^(0|-?[1-9]\d{0,18})$/.test(text)) {
    throw new RangeError(`the value of ${text.length} bytes is not a decimal integer`);
  }
  return BigInt(text);
}

/** Writes, which apply in order, and conditions, which see the state before the writes. */
export class Operations {
  /** @internal */
  readonly arguments: Argument[] = [];

  put(key: Data, value: Data, ttlMs?: number): this {
    return ttlMs === undefined
      ? this.appendOperation("SET", key, encodeData(value))
      : this.appendOperation("PSETEX", key, encodeInteger(ttlMs), encodeData(value));
  }

  putInt(key: Data, value: Integer): this {
    return this.put(key, encodeInteger(value));
  }

  delete(key: Data): this {
    return this.appendOperation("DEL", key);
  }

  /** Adds to a counter without reading it. A result below `floor` gives CONDITION_FAILED. */
  add(key: Data, delta: Integer, floor?: Integer): this {
    return floor === undefined
      ? this.appendOperation("ADD", key, encodeInteger(delta))
      : this.appendOperation("ADDMIN", key, encodeInteger(delta), encodeInteger(floor));
  }

  ifEquals(key: Data, value: Data): this {
    return this.appendOperation("IFEQ", key, encodeData(value));
  }

  ifAbsent(key: Data): this {
    return this.appendOperation("IFABSENT", key);
  }

  ifExists(key: Data): this {
    return this.appendOperation("IFEXISTS", key);
  }

  /** @internal */
  protected appendOperation(name: string, key: Data, ...operands: Argument[]): this {
    this.arguments.push(name, encodeData(key), ...operands);
    return this;
  }
}
