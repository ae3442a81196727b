// One attempt of an interactive transaction.

import type { Call } from "./call.js";
import type { Command, Connection } from "./connection.js";
import { excludeCommit, ProbeKvError } from "./errors.js";
import type { Argument } from "./operations.js";
import { encodeInteractiveOptions, encodeRequestOptions } from "./options.js";
import type { Server } from "./server.js";

/** Owns a token and its connection. It begins with its first command, at the leader of that command's key. */
export class Attempt {
  /** It stays set if the transaction's function catches it. */
  failure?: ProbeKvError;
  #lease?: [Server, Connection];
  #token?: Buffer;
  #hasEnded = false;
  /** Steps run one at a time, because all need the first one's token. */
  #lastStep: Promise<unknown> = Promise.resolve();

  constructor(
    private readonly call: Call,
    private readonly idempotencyKey: Argument | undefined,
  ) {}

  checkOpen(): void {
    if (this.failure || this.#hasEnded) {
      throw this.failure ?? new ProbeKvError("ERR", "the transaction has ended");
    }
  }

  /** Without keys, it only begins the transaction. */
  readValues(keys: Argument[], isExclusive: boolean): Promise<(Buffer | null)[]> {
    const name = isExclusive ? "GETFORUPDATE" : "GET";
    return this.#enqueueStep(async () =>
      this.#token
        ? ((await this.#sendCommand([`TXN.${name}`, this.#token, ...keys], keys[0], false)) as (Buffer | null)[])
        : this.#beginTransaction(keys[0] ?? "", keys.length > 0 ? [name, ...keys] : []),
    );
  }

  readPage(prefix: Argument, options: Argument[]): Promise<unknown> {
    return this.#enqueueStep(() => this.#sendStep("TXN.SCAN", [prefix, ...options], prefix, false));
  }

  commit(operations: Argument[]): Promise<void> {
    return this.#enqueueStep(() => this.#endTransaction("TXN.COMMIT", operations, operations.length > 0));
  }

  decline(reason: Argument): Promise<never> {
    return this.#enqueueStep(async () => {
      await this.#endTransaction("TXN.DECLINE", [reason], false);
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
      const [server, connection] = this.#lease;
      if (!this.#hasEnded) {
        connection.close();
      }
      server.releaseConnection(connection);
    }
    this.#lease = undefined;
    this.#hasEnded = true;
  }

  #enqueueStep<T>(runStep: () => Promise<T>): Promise<T> {
    const step = this.#lastStep.then(runStep);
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
    return this.#sendCommand([name, this.#token!, ...rest], key, writes);
  }

  async #beginTransaction(key: Argument, firstRead: Argument[]): Promise<(Buffer | null)[]> {
    const { options, retries } = this.call;
    const command: Command = [
      "TXN.BEGIN",
      ...encodeRequestOptions(options),
      ...encodeInteractiveOptions(options),
      ...(this.idempotencyKey === undefined ? [] : ["IDEMPOTENCY", this.idempotencyKey]),
      ...(retries.retryToken ? ["RETRY", retries.retryToken] : []),
      ...retries.encodeTimeout(),
      ...firstRead,
    ];
    const reply = await this.#sendCommand(command, this.idempotencyKey ?? key, false);
    const [token, ...values] = reply as [Buffer, ...(Buffer | null)[]];
    this.#token = token;
    retries.retryToken ??= token;
    return values;
  }

  async #sendCommand(command: Command, key: Argument, writes: boolean): Promise<unknown> {
    this.checkOpen();
    const { retries } = this.call;
    try {
      if (!this.#lease) {
        const server = this.call.chooseServer(key);
        this.#lease = [server, await server.acquireConnection(retries.getReplyTimeoutMs())];
      }
      return await this.#lease[1].sendCommand(command, retries.getReplyTimeoutMs());
    } catch (error) {
      if (!(error instanceof ProbeKvError)) {
        throw error;
      }
      // Every other error proves that the server has ended the transaction.
      this.#hasEnded = error.code !== "OUTCOME_UNKNOWN";
      throw (this.failure = writes ? error : excludeCommit(error));
    }
  }
}
