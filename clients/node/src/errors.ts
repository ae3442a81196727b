// The error of a call, and the only code that interprets the text of an error reply.

const CONTENTION_CODES = ["DEADLOCK", "LOCK_TIMEOUT", "ABORTED"] as const;
const RETRYABLE_CODES = [...CONTENTION_CODES, "UNAVAILABLE", "OVERLOADED"] as const;
const ERROR_CODES = [
  ...RETRYABLE_CODES,
  "TXN_TIMEOUT",
  "CONDITION_FAILED",
  "IDEMPOTENCY_MISMATCH",
  "KILLED",
  "ERR",
  "DUPLICATE",
  "OUTCOME_UNKNOWN",
] as const;

export type ErrorCode = (typeof ERROR_CODES)[number];

const RETRY_TOKEN = /; begin again with RETRY (\w+)$/;
const OWN_CODE = /^another copy of the request [a-z ]+; this one failed with ([A-Z_]+) /;
const RETRY_DELAY = /; retry after (\d{1,9}) ms$/;
const OPERATION_INDEX = /^[A-Z]+ .* (?:failed.*|is false) \(operation (\d+)\)$/s;
const PERMANENT_CAUSE = /refuses writes: |is too old for the TTL|cannot be determined/;

/** A token is secret, so it is no property of its error, which applications log. */
export const RETRY_TOKENS = new WeakMap<ProbeKvError, Buffer>();

/** A failed call. Only the code OUTCOME_UNKNOWN means that it may have committed. */
export class ProbeKvError extends Error {
  override readonly name = "ProbeKvError";
  /** The failure of this call alone. It differs from `code` if another copy of the request may commit. */
  ownCode: ErrorCode;
  /** The index of the operation that caused CONDITION_FAILED, if the server names one. */
  operationIndex?: number;
  retryAfterMs = 0;
  /** Whether a retry would be refused too: the record has expired, or the cluster accepts no writes. */
  isPermanent = false;
  /** Whether this client has ended the call. That says nothing about other copies of the request. */
  isLocal = false;
  /** Whether the server that replied is stopping or was removed, and so refuses every new transaction. */
  isShutdown = false;

  constructor(
    readonly code: ErrorCode,
    readonly detail: string,
  ) {
    super(`${code} ${detail}`);
    this.ownCode = code;
  }
}

export function createLocalError(code: ErrorCode, detail: string): ProbeKvError {
  return Object.assign(new ProbeKvError(code, detail), { isLocal: true });
}

export function isContention(code: ErrorCode): boolean {
  return CONTENTION_CODES.some((candidate) => candidate === code);
}

export function isRetryable(code: ErrorCode): boolean {
  return RETRYABLE_CODES.some((candidate) => candidate === code);
}

function findCode(name: string | undefined): ErrorCode | undefined {
  return ERROR_CODES.find((code) => code === name);
}

/** Converts an error reply. Its detail may quote keys, so each pattern applies only to the codes that have it. */
export function parseError(reply: string): ProbeKvError {
  const code = findCode(reply.split(" ", 1)[0]);
  if (code === undefined) {
    return new ProbeKvError("ERR", reply);
  }
  const token = isRetryable(code) ? RETRY_TOKEN.exec(reply) : null;
  const detail = reply.slice(code.length + 1, token?.index);
  const error = new ProbeKvError(code, detail);
  if (token) {
    RETRY_TOKENS.set(error, Buffer.from(token[1]));
  }
  if (code === "OUTCOME_UNKNOWN") {
    error.ownCode = findCode(OWN_CODE.exec(detail)?.[1]) ?? code;
  }
  if (error.ownCode === "CONDITION_FAILED") {
    const match = OPERATION_INDEX.exec(detail);
    error.operationIndex = match ? Number(match[1]) : undefined;
  } else if (error.ownCode === "OVERLOADED") {
    error.retryAfterMs = Number(RETRY_DELAY.exec(detail)?.[1] ?? 0);
  } else if (error.ownCode === "UNAVAILABLE" || error.ownCode === "OUTCOME_UNKNOWN") {
    error.isPermanent = PERMANENT_CAUSE.test(detail);
    error.isShutdown = detail.endsWith(" is shutting down");
  }
  return error;
}

/** Returns the error of a command that cannot have written anything. */
export function excludeCommit(error: ProbeKvError): ProbeKvError {
  return error.code === "OUTCOME_UNKNOWN"
    ? Object.assign(new ProbeKvError("UNAVAILABLE", error.detail), { isPermanent: error.isPermanent })
    : error;
}
