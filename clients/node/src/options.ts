// The settings of one call.

import { type Argument, type Data, encodeData, encodeInteger } from "./operations.js";

export interface ExecuteOptions {
  /** Names the kind of transaction in deadlock cycles, reports and load control. */
  label?: string;
  /** Identifies the call in the slow log. */
  traceId?: string;
  /** The deadline of the whole call, with every lock wait and retry. */
  timeoutMs?: number;
  /** No retry starts later. The default is `timeoutMs`, or else 30 s. */
  retryTimeoutMs?: number;
  maxAttempts?: number;
  /** Identifies an idempotent request, in up to 256 bytes. */
  digest?: Data;
  /** The idempotency record lives at least until then, and no copy of the request applies later. */
  recordExpiry?: Date;
}

export interface TransactionOptions extends ExecuteOptions {
  lockTimeoutMs?: number;
  /** Keys that the transaction's first round trip locks exclusively and reads. */
  initialLocks?: readonly Data[];
  readOnly?: boolean;
  /** The name of a snapshot to read. It implies `readOnly`. */
  snapshot?: string;
}

export function requirePositive(name: string, value: number | undefined): void {
  if (value !== undefined && !(value > 0 && value < 2 ** 30)) {
    throw new RangeError(`${name} ${value} is not above 0 and below ${2 ** 30}`);
  }
}

/** Returns the arguments that TXN.EXEC and TXN.BEGIN have in common, without TIMEOUT. */
export function encodeRequestOptions(options: ExecuteOptions): Argument[] {
  const encoded: Argument[] = [];
  if (options.label) {
    encoded.push("LABEL", encodeData(options.label));
  }
  if (options.traceId) {
    encoded.push("TRACE", encodeData(options.traceId));
  }
  if (options.digest !== undefined) {
    encoded.push("DIGEST", encodeData(options.digest));
  }
  if (options.recordExpiry !== undefined) {
    encoded.push("PXAT", encodeInteger(options.recordExpiry.getTime()));
  }
  return encoded;
}

/** Returns the arguments that only TXN.BEGIN takes, without its first read. */
export function encodeInteractiveOptions(options: TransactionOptions): Argument[] {
  const encoded: Argument[] = [];
  if (options.lockTimeoutMs !== undefined) {
    encoded.push("LOCKTIMEOUT", encodeInteger(options.lockTimeoutMs));
  }
  if (options.readOnly || options.snapshot !== undefined) {
    encoded.push("READONLY");
  }
  if (options.snapshot !== undefined) {
    encoded.push("SNAPSHOT", encodeData(options.snapshot));
  }
  return encoded;
}
