// The deadline and the retries of one call. The rules are those of the Java client's asynchronous calls.

import { setTimeout } from "node:timers/promises";
import { createLocalError, type ErrorCode, isContention, isRetryable, ProbeKvError, RETRY_TOKENS } from "./errors.js";
import type { Argument } from "./operations.js";
import { requirePositive, type TransactionOptions } from "./options.js";

const DEFAULT_RETRY_TIMEOUT_MS = 30_000;
/** The server replies up to 250 ms after a deadline, with the true outcome if it has one. */
const DEADLINE_MARGIN_MS = 500;
/** Exceeds the server's default limits of a lock wait, a TXN.EXEC and a scan page. */
const MAX_REPLY_WAIT_MS = 60_000;
const FREE_OUTAGE_RETRIES = 3;
const MAX_OVERLOAD_RETRIES = 16;
const MIN_SLOW_RETRY_MS = 500;
const BUDGET_CAPACITY = 200;

/** Allows retries for 10% of the successful calls, plus 10 a second, so that they cannot sustain an overload. */
export class RetryBudget {
  #tokens = BUDGET_CAPACITY;
  #refillTime = performance.now();

  recordSuccess(): void {
    this.#tokens += 0.1;
  }

  tryAcquireToken(): boolean {
    const now = performance.now();
    this.#tokens = Math.min(BUDGET_CAPACITY, this.#tokens + (now - this.#refillTime) / 100);
    this.#refillTime = now;
    const isAvailable = this.#tokens >= 1;
    this.#tokens -= isAvailable ? 1 : 0;
    return isAvailable;
  }
}

function drawBackoff(initialMs: number, maxMs: number, retryIndex: number): number {
  return (Math.min(maxMs, initialMs * 2 ** retryIndex) * (1 + Math.random())) / 2;
}

export class RetryPolicy {
  /** The token of the first attempt that had one, whose age the later ones inherit. */
  retryToken?: Buffer;
  readonly #startTime = performance.now();
  readonly #deadline: number;
  readonly #retryDeadline: number;
  #contentionCount = 0;
  #refusalCount = 0;
  #isAffectedByOutage = false;
  #hasUnknownAttempt = false;

  constructor(
    private readonly options: TransactionOptions,
    private readonly isIdempotent: boolean,
    private readonly budget: RetryBudget,
  ) {
    requirePositive("timeoutMs", options.timeoutMs);
    requirePositive("lockTimeoutMs", options.lockTimeoutMs);
    requirePositive("maxAttempts", options.maxAttempts);
    this.#deadline = this.#startTime + (options.timeoutMs ?? Infinity);
    const retryTimeoutMs = options.retryTimeoutMs ?? options.timeoutMs ?? DEFAULT_RETRY_TIMEOUT_MS;
    this.#retryDeadline = Math.min(this.#deadline, this.#startTime + retryTimeoutMs);
  }

  /** Call it once the command's connection is ready. */
  requireTime(commandName: string): void {
    if (performance.now() >= this.#deadline) {
      throw createLocalError("TXN_TIMEOUT", `the deadline passed before ${commandName} was sent`);
    }
  }

  encodeTimeout(): Argument[] {
    const remainingMs = this.#deadline - performance.now();
    return remainingMs === Infinity ? [] : ["TIMEOUT", String(Math.max(1, Math.ceil(remainingMs)))];
  }

  getReplyTimeoutMs(): number {
    return this.#deadline === Infinity
      ? MAX_REPLY_WAIT_MS + (this.options.lockTimeoutMs ?? 0)
      : Math.max(0, this.#deadline - performance.now()) + DEADLINE_MARGIN_MS;
  }

  recordUnknownOutcome(): void {
    this.#hasUnknownAttempt = true;
  }

  /** Resolves when the next attempt may start after `error`, or rejects with the error of the whole call. */
  async waitOrThrow(error: ProbeKvError): Promise<void> {
    this.#hasUnknownAttempt ||= error.ownCode === "OUTCOME_UNKNOWN";
    this.retryToken ??= RETRY_TOKENS.get(error);
    const remainingMs = this.#retryDeadline - performance.now();
    const mayRetry = this.#allowsRetry(error) && remainingMs > error.retryAfterMs;
    const delayMs = mayRetry ? this.#drawDelay(error.ownCode) : null;
    if (delayMs !== null) {
      await setTimeout(Math.min(error.retryAfterMs + delayMs, remainingMs));
      if (performance.now() < this.#deadline) {
        return;
      }
    }
    throw this.#createFinalError(error);
  }

  #allowsRetry(error: ProbeKvError): boolean {
    const attemptCount = this.#contentionCount + this.#refusalCount + 1;
    if (error.isPermanent || attemptCount >= (this.options.maxAttempts ?? Infinity)) {
      return false;
    }
    return error.code === "OUTCOME_UNKNOWN" ? this.isIdempotent && error.ownCode !== "KILLED" : isRetryable(error.code);
  }

  /** Returns null if the budget refuses the retry. */
  #drawDelay(ownCode: ErrorCode): number | null {
    if (isContention(ownCode)) {
      return drawBackoff(0.2, 5, this.#contentionCount++);
    }
    const elapsedMs = performance.now() - this.#startTime;
    const isOutage = ownCode !== "OVERLOADED";
    const retryIndex = this.#refusalCount++;
    this.#isAffectedByOutage ||= isOutage;
    if (!this.#isAffectedByOutage && retryIndex >= MAX_OVERLOAD_RETRIES) {
      return null;
    }
    if ((isOutage && retryIndex < FREE_OUTAGE_RETRIES) || this.budget.tryAcquireToken()) {
      return drawBackoff(20, Math.max(250, elapsedMs / 8), retryIndex);
    }
    return this.#isAffectedByOutage ? Math.max(MIN_SLOW_RETRY_MS, elapsedMs) * (1 + Math.random() / 2) : null;
  }

  /** Any code but OUTCOME_UNKNOWN must be true of every attempt, and of every copy of an idempotent call. */
  #createFinalError(error: ProbeKvError): ProbeKvError {
    if (error.code === "CONDITION_FAILED" || error.code === "IDEMPOTENCY_MISMATCH") {
      return error;
    }
    let { ownCode } = error;
    if (this.#hasUnknownAttempt) {
      ownCode = "OUTCOME_UNKNOWN";
    } else if (isRetryable(ownCode) && performance.now() >= this.#deadline) {
      ownCode = "TXN_TIMEOUT";
    }
    const isInvalidRequest = ownCode === "ERR" && !error.isLocal;
    const code = this.isIdempotent && !isInvalidRequest ? "OUTCOME_UNKNOWN" : ownCode;
    const detail = code === error.code ? error.detail : `the last attempt failed with ${error.message}`;
    const { retryAfterMs, isPermanent } = error;
    return Object.assign(new ProbeKvError(code, detail), { ownCode, retryAfterMs, isPermanent });
  }
}
