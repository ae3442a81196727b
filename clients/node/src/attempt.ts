// One attempt of an interactive transaction.

import { setImmediate } from "node:timers/promises";
import type { Call } from "./call.js";
import type { Command, Connection } from "./connection.js";
import { createLocalError, excludeCommit, ProbeKvError } from "./errors.js";
import { type Argument, toBytes } from "./operations.js";
import { encodeInteractiveOptions, encodeRequestOptions } from "./options.js";
import type { ConnectionPool } from "./pool.js";

const MAX_REASON_BYTES = 128;
const UNAWAITED_STEP = "the transaction's function returned while one of its steps was pending; await each of them";

/** Owns a token and its connection. It begins with its first command, at the leader of that command's key. */
export class Attempt {
  /** It stays set if the transaction's function catches it. */
  failure?: ProbeKvError;
  #lease?: [ConnectionPool, Connection];
  #token?: Buffer;
  #hasEnded = false;
  #hasBodyReturned = false;
  #hasLateStep = false;
  #pendingStepCount = 0;
  /** Steps run one at a time, because all need the first one's token. */
  #lastStep: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly call: Call,
    private readonly idempotencyKey: Argument | undefined,
  ) {}

  /** Precedes each step of the transaction's function. */
  checkOpen(): void {
    this.#requireActive();
    if (this.#hasBodyReturned) {
      this.#hasLateStep = true;
      throw createLocalError("ERR", UNAWAITED_STEP);
    }
  }

  /** Without keys, it only begins the transaction. */
  readValues(keys: Argument[], isExclusive: boolean): Promise<(Buffer | null)[]> {
    const name = isExclusive ? "GETFORUPDATE" : "GET";
    return this.#enqueueStep(async () =>
      this.#token
        ? ((await this.#sendStep(`TXN.${name}`, keys, keys[0], false)) as (Buffer | null)[])
        : this.#beginTransaction(keys[0] ?? "", keys.length > 0 ? [name, ...keys] : []),
    );
  }

  readPage(prefix: Argument, options: Argument[]): Promise<unknown> {
    this.checkOpen();
    return this.#enqueueStep(() => this.#sendStep("TXN.SCAN", [prefix, ...options], prefix, false));
  }

  /** Commits nothing if the function has left a step pending, whose continuation may have further writes. */
  async commit(operations: Argument[]): Promise<void> {
    this.#hasBodyReturned = true;
    this.#hasLateStep = this.#pendingStepCount > 0;
    // The continuations of steps that need no reply run meanwhile.
    await setImmediate();
    if (this.#hasLateStep) {
      await this.#lastStep;
      throw (this.failure ??= createLocalError("ERR", UNAWAITED_STEP));
    }
    return this.#enqueueStep(() => this.#endTransaction("TXN.COMMIT", operations, operations.length > 0));
  }

  async decline(reason: Argument): Promise<never> {
    this.checkOpen();
    // With `stream`, the decoder omits a last character that is incomplete.
    const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
    const storedReason = decoder.decode(toBytes(reason).subarray(0, MAX_REASON_BYTES), { stream: true });
    return this.#enqueueStep(async () => {
      await this.#endTransaction("TXN.DECLINE", [storedReason], false);
      throw (this.failure = new ProbeKvError("CONDITION_FAILED", reason.toString()));
    });
  }

  /** Sets `failure` if a read may be stale. Under an idempotency key, TXN.DECLINE would store a decline instead. */
  async validateReads(): Promise<void> {
    await this.#lastStep;
    if (this.#token && this.idempotencyKey === undefined) {
      await this.#enqueueStep(() => this.#endTransaction("TXN.DECLINE", [], false)).catch(() => {});
    }
  }

  close(): void {
    if (this.#lease) {
      const [pool, connection] = this.#lease;
      if (!this.#hasEnded) {
        connection.close();
      }
      pool.releaseConnection(connection);
    }
    this.#lease = undefined;
    this.#hasEnded = true;
  }

  #requireActive(): void {
    if (this.failure || this.#hasEnded) {
      throw this.failure ?? new ProbeKvError("ERR", "the transaction has ended");
    }
  }

  #enqueueStep<T>(runStep: () => Promise<T>): Promise<T> {
    this.#pendingStepCount++;
    const step = this.#lastStep.then(runStep).finally(() => this.#pendingStepCount--);
    this.#lastStep = step.catch(() => {});
    return step;
  }

  async #endTransaction(name: string, rest: Argument[], writes: boolean): Promise<void> {
    await this.#sendStep(name, rest, rest[1] ?? "", writes || this.idempotencyKey !== undefined);
    this.#hasEnded = true;
  }

  async #sendStep(name: string, rest: Argument[], key: Argument, writes: boolean): Promise<unknown> {
    if (!this.#token) {
      await this.#beginTransaction(key, []);
    }
    return this.#sendCommand(() => [name, this.#token!, ...rest], key, writes);
  }

  async #beginTransaction(key: Argument, firstRead: Argument[]): Promise<(Buffer | null)[]> {
    const { options, retries } = this.call;
    const createCommand = (): Command => [
      "TXN.BEGIN",
      ...encodeRequestOptions(options),
      ...encodeInteractiveOptions(options),
      ...(this.idempotencyKey === undefined ? [] : ["IDEMPOTENCY", this.idempotencyKey]),
      ...(retries.retryToken ? ["RETRY", retries.retryToken] : []),
      ...retries.encodeTimeout(),
      ...firstRead,
    ];
    const reply = await this.#sendCommand(createCommand, this.idempotencyKey ?? key, false);
    const [token, ...values] = reply as [Buffer, ...(Buffer | null)[]];
    this.#token = token;
    retries.retryToken ??= token;
    return values;
  }

  async #sendCommand(createCommand: () => Command, key: Argument, writes: boolean): Promise<unknown> {
    this.#requireActive();
    const { retries } = this.call;
    try {
      if (!this.#lease) {
        const pool = this.call.chooseServer(key).pools.transactions;
        this.#lease = [pool, await pool.acquireConnection(retries.getReplyTimeoutMs())];
      }
      return await this.call.sendCommand(this.#lease[1], createCommand);
    } catch (error) {
      if (!(error instanceof ProbeKvError)) {
        throw error;
      }
      // Every other error proves that the server has ended the transaction.
      this.#hasEnded = error.code !== "OUTCOME_UNKNOWN" && !error.isLocal;
      throw (this.failure = writes ? error : excludeCommit(error));
    }
  }
}
