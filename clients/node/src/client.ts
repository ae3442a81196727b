// The entry point.

import { Attempt } from "./attempt.js";
import { Call, type CallContext } from "./call.js";
import { type Command, type Credentials, readTlsOptions } from "./connection.js";
import { type FeedOptions, Subscription } from "./feed.js";
import {
  type Argument,
  type Data,
  decodeInteger,
  decodeOptionalText,
  decodeText,
  encodeData,
  type Operations,
} from "./operations.js";
import { encodeRequestOptions, type ExecuteOptions, requirePositive, type TransactionOptions } from "./options.js";
import { RetryBudget } from "./retry.js";
import { Router } from "./routing.js";
import type { ScanOptions, ScanPage } from "./scan.js";
import { Transaction } from "./transaction.js";

export interface ClientOptions {
  credentials?: Credentials;
  /** A server that does not answer a PING within this time is avoided. The default is 1000. */
  failoverTimeoutMs?: number;
  /** With false, the client connects only to the given addresses. */
  routesToLeaders?: boolean;
  /** Limits each of the transactions, the reads and polls, and the waiting executes at a server. The default is 128. */
  maxConnections?: number;
}

/** A committed transaction. `isRepeat` means that an earlier call or attempt committed it. */
export type Outcome<T> = { isRepeat: false; value: T } | { isRepeat: true; value: undefined };

type TransactionFunction<T> = (transaction: Transaction) => T | Promise<T>;

/** Share one per process. It connects at its first call. */
export class Client {
  readonly #context: CallContext;

  /** `addresses` are HOST:PORT of RESP ports. */
  constructor(addresses: string | readonly string[], options: ClientOptions = {}) {
    const { credentials, failoverTimeoutMs = 1000, routesToLeaders = true, maxConnections = 128 } = options;
    requirePositive("failoverTimeoutMs", failoverTimeoutMs);
    requirePositive("maxConnections", maxConnections);
    if (credentials) {
      // Reports an unreadable file now.
      readTlsOptions(credentials);
    }
    const seeds = typeof addresses === "string" ? addresses.split(",") : addresses;
    const router = new Router(seeds, { credentials, failoverTimeoutMs, maxConnections }, routesToLeaders);
    this.#context = { router, budget: new RetryBudget() };
  }

  /** Closes the connections at once. Pending calls fail, with OUTCOME_UNKNOWN if they may have committed. */
  close(): void {
    this.#context.router.close();
  }

  /**
   * Commits `operations` in one request, at most once for the idempotency key. With a `result`, it resolves to the
   * result of the copy that committed, or to OK if that had none.
   */
  execute(key: Data, operations: Operations, options: ExecuteOptions & { result: string }): Promise<string>;
  execute(key: Data, operations: Operations, options: ExecuteOptions & { result: Uint8Array }): Promise<Buffer>;
  execute(key: Data, operations: Operations, options?: ExecuteOptions): Promise<void>;
  async execute(
    key: Data,
    operations: Operations,
    options: ExecuteOptions & { result?: Data } = {},
  ): Promise<string | Buffer | void> {
    const { result } = options;
    const encodedKey = encodeData(key);
    const call = new Call(this.#context, options, true);
    const rest = encodeRequestOptions(options).concat(
      result === undefined ? [] : ["RESULT", encodeData(result)],
      operations.arguments,
    );
    const createCommand = (): Command => ["TXN.EXEC", encodedKey, ...call.retries.encodeTimeout(), ...rest];
    const reply = (await call.runCommand(encodedKey, createCommand, true)) as Buffer;
    if (result !== undefined) {
      return typeof result === "string" ? decodeText(reply) : reply;
    }
  }

  /** Runs `body`, commits, and retries retryable errors. `body` must have no effect outside the store. */
  async runTransaction<T>(body: TransactionFunction<T>, options: TransactionOptions = {}): Promise<T> {
    return (await this.#runAttempts(undefined, body, options)).value as T;
  }

  /** Like `runTransaction`, but commits at most once for the idempotency key, and retries OUTCOME_UNKNOWN. */
  async runIdempotent<T>(
    key: Data,
    body: TransactionFunction<T>,
    options: TransactionOptions = {},
  ): Promise<Outcome<T>> {
    return this.#runAttempts(encodeData(key), body, options);
  }

  async get(key: Data): Promise<string | null> {
    return decodeOptionalText(await this.getBytes(key));
  }

  async getInt(key: Data): Promise<bigint> {
    return decodeInteger(await this.getBytes(key));
  }

  async getBytes(key: Data): Promise<Buffer | null> {
    return (await this.getAllBytes([key]))[0];
  }

  async getAll(keys: readonly Data[]): Promise<(string | null)[]> {
    return (await this.getAllBytes(keys)).map(decodeOptionalText);
  }

  /** Reads the latest committed values from one snapshot, without locks. */
  async getAllBytes(keys: readonly Data[]): Promise<(Buffer | null)[]> {
    return keys.length === 0 ? [] : ((await this.#runRead(["MGET", ...keys.map(encodeData)])) as (Buffer | null)[]);
  }

  /** Reads an idempotency record. Null is not final, because a call may yet commit. */
  async getOutcome(key: Data): Promise<"COMMITTED" | "DECLINED" | null> {
    const reply = (await this.#runRead(["TXN.OUTCOME", encodeData(key)])) as Buffer | null;
    return decodeOptionalText(reply) as "COMMITTED" | "DECLINED" | null;
  }

  /** Reads one page of a named snapshot. Any process can continue from its `nextCursor`. */
  scanSnapshot(name: string, prefix: Data, options?: ScanOptions): Promise<ScanPage> {
    return this.runTransaction((transaction) => transaction.scanPage(prefix, options), { snapshot: name });
  }

  /** Reads the change feed. */
  subscribe(options: FeedOptions = {}): Promise<Subscription> {
    return Subscription.open(this.#context, options);
  }

  /** In a pipeline, a plain command would wait for every earlier TXN.EXEC, and delay every later one. */
  #runRead(command: Command): Promise<unknown> {
    return new Call(this.#context).runCommand(command[1], () => command, false);
  }

  async #runAttempts<T>(
    idempotencyKey: Argument | undefined,
    body: TransactionFunction<T>,
    options: TransactionOptions,
  ): Promise<Outcome<T>> {
    const call = new Call(this.#context, options, idempotencyKey !== undefined);
    const keys = options.initialLocks?.map(encodeData) ?? [];
    for (;;) {
      const attempt = new Attempt(call, idempotencyKey);
      try {
        const values = keys.length > 0 || idempotencyKey !== undefined ? await attempt.readValues(keys, true) : [];
        const transaction = new Transaction(attempt, keys, values);
        const value = await body(transaction);
        await attempt.commit(transaction.arguments);
        this.#context.budget.recordSuccess();
        return { isRepeat: false, value };
      } catch (error) {
        // The error may be the result of a stale read, or of a failure that the body has caught.
        await attempt.validateReads();
        if (!attempt.failure) {
          throw error;
        }
      } finally {
        attempt.close();
      }
      if (attempt.failure.code === "DUPLICATE") {
        return { isRepeat: true, value: undefined };
      }
      await call.waitOrThrow(attempt.failure);
    }
  }
}
