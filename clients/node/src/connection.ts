// One connection. No other module uses ioredis, whose own reconnections and resends stay off.

import { readFileSync } from "node:fs";
import { join } from "node:path";
import type { ConnectionOptions, TLSSocket } from "node:tls";
import { Redis } from "ioredis";
import { parseError, ProbeKvError } from "./errors.js";
import type { Argument } from "./operations.js";

export type Command = readonly [name: string, ...rest: Argument[]];

/** The cluster's authority, and either a user's certificate and key or its name and password. */
export interface Credentials {
  caFile: string;
  certificateFile?: string;
  keyFile?: string;
  user?: string;
  password?: string;
}

/** Uses the certificate in a user's directory of `probekv certs`. */
export function getDirectoryCredentials(directory: string): Credentials {
  const [caFile, certificateFile, keyFile] = ["ca.crt", "tls.crt", "tls.key"].map((name) => join(directory, name));
  return { caFile, certificateFile, keyFile };
}

export function readTlsOptions({ caFile, certificateFile, keyFile }: Credentials): ConnectionOptions {
  const [ca, cert, key] = [caFile, certificateFile, keyFile].map((path) => path && readFileSync(path));
  return { ca, cert, key, minVersion: "TLSv1.3" };
}

export interface ConnectionSettings {
  credentials?: Credentials;
  failoverTimeoutMs: number;
}

export interface ConnectionOwner {
  readonly host: string;
  readonly port: number;
  /** The connection has waited for a reply for half of the failover timeout. */
  handleResponseTimeout(connection: Connection): void;
  handleFailure(): void;
  /** A reply says that the server is shutting down. */
  handleShutdown(): void;
}

/** After the application has blocked the event loop, timers run before the replies that wait in the sockets are read. */
function runAfterPoll(callback: () => void): () => void {
  return () => setImmediate(callback);
}

export class Connection {
  isOpen = true;
  isReady = false;
  isAbandoned = false;
  /** Whether its server is shutting down. It then closes after the last pending reply. */
  isDraining = false;
  readonly #redis: Redis;
  readonly #ready: Promise<void>;
  readonly #responseTimer: NodeJS.Timeout;
  #isCorked = false;
  #pendingCount = 0;
  #replyCount = 0;
  /** The reply count at the last tick, or -1 if no command was pending. */
  #previousReplyCount = -1;
  #closeCause = "it was closed";

  constructor(
    private readonly owner: ConnectionOwner,
    { credentials, failoverTimeoutMs }: ConnectionSettings,
  ) {
    this.#redis = new Redis({
      host: owner.host,
      port: owner.port,
      tls: credentials && readTlsOptions(credentials),
      lazyConnect: true,
      connectTimeout: 2 * failoverTimeoutMs,
      disconnectTimeout: 0,
      retryStrategy: null,
      enableOfflineQueue: false,
      enableReadyCheck: false,
      disableClientInfo: true,
    });
    this.#redis.on("error", (error) => (this.#closeCause = this.isOpen ? error.message : this.#closeCause));
    // ioredis handles only a socket's first error. A TLS alert and a reset are two.
    this.#redis.on("connect", () => this.#redis.stream.on("error", () => this.#fail()));
    this.#redis.on("end", () => this.#fail());
    this.#responseTimer = setInterval(runAfterPoll(() => this.#checkResponseTimeout()), failoverTimeoutMs / 2).unref();
    this.#ready = this.#connect(credentials, 2 * failoverTimeoutMs);
    // sendCommand reports the failure.
    this.#ready.catch(() => {});
  }

  async waitUntilReady(timeoutMs: number): Promise<void> {
    let timer: NodeJS.Timeout | undefined;
    const timeout = new Promise<never>((_, reject) => {
      timer = setTimeout(() => reject(this.#createError("UNAVAILABLE", "not ready before the timeout")), timeoutMs);
    });
    await Promise.race([this.#ready, timeout]).finally(() => clearTimeout(timer));
  }

  /** Resolves to the reply. Without one, it rejects with OUTCOME_UNKNOWN if the command may have been sent. */
  async sendCommand(command: Command, timeoutMs: number): Promise<unknown> {
    if (!this.isReady) {
      await this.#ready;
    }
    if (!this.isOpen) {
      throw this.#createError("UNAVAILABLE");
    }
    return this.#writeCommand(command, timeoutMs);
  }

  getPendingCount(): number {
    return this.#pendingCount;
  }

  /** Closes a pipeline whose replies have stopped, so that each of its calls can resend on a connection of its own. */
  abandon(): void {
    this.isAbandoned = true;
    this.close("its replies stopped");
  }

  /** The server rolls back the transactions of a closed connection. */
  close(cause = this.#closeCause): void {
    if (this.isOpen) {
      this.isOpen = false;
      this.#closeCause = cause;
      clearInterval(this.#responseTimer);
      if (this.#redis.status !== "end") {
        this.#redis.disconnect();
      }
    }
  }

  async #connect(credentials: Credentials | undefined, timeoutMs: number): Promise<void> {
    try {
      await this.#redis.connect();
      if (credentials?.password !== undefined) {
        await this.#writeCommand(["AUTH", credentials.user ?? "default", credentials.password], timeoutMs);
      }
      this.isReady = true;
    } catch (error) {
      this.#fail();
      if (error instanceof ProbeKvError && error.code === "ERR") {
        throw error;
      }
      const isUntrusted = Boolean((this.#redis.stream as TLSSocket | undefined)?.authorizationError);
      throw Object.assign(this.#createError(isUntrusted ? "ERR" : "UNAVAILABLE"), { isLocal: isUntrusted });
    }
  }

  #writeCommand(command: Command, timeoutMs: number): Promise<unknown> {
    this.#corkUntilTurnEnds();
    this.#pendingCount++;
    return new Promise((resolve, reject) => {
      let isSettled = false;
      const expireCommand = (): void => {
        if (!isSettled) {
          reject(this.#createError("OUTCOME_UNKNOWN", "no reply before the timeout"));
          // A short deadline says nothing about the other commands of a shared connection.
          if (this.#pendingCount === 1) {
            this.close("no reply before the timeout");
          }
        }
      };
      const timer = setTimeout(runAfterPoll(expireCommand), timeoutMs);
      const settleCommand = (isShutdown = false): void => {
        isSettled = true;
        clearTimeout(timer);
        this.#pendingCount--;
        this.#replyCount++;
        if (isShutdown && !this.isDraining) {
          this.isDraining = true;
          this.owner.handleShutdown();
        }
        if (this.isDraining && this.#pendingCount === 0) {
          this.close("the server is shutting down");
        }
      };
      this.#redis.callBuffer(command[0], command.slice(1)).then(
        (reply) => {
          settleCommand();
          resolve(reply);
        },
        (error: Error) => {
          const failure = error.name === "ReplyError" ? parseError(error.message) : this.#createError("OUTCOME_UNKNOWN");
          settleCommand(failure.isShutdown);
          reject(failure);
        },
      );
    });
  }

  /** Sends the commands of one turn with one system call. */
  #corkUntilTurnEnds(): void {
    if (!this.#isCorked) {
      const { stream } = this.#redis;
      this.#isCorked = true;
      stream.cork();
      process.nextTick(() => {
        this.#isCorked = false;
        stream.uncork();
      });
    }
  }

  #checkResponseTimeout(): void {
    if (this.isOpen && this.#pendingCount > 0 && this.#replyCount === this.#previousReplyCount) {
      this.owner.handleResponseTimeout(this);
    }
    this.#previousReplyCount = this.#pendingCount > 0 ? this.#replyCount : -1;
  }

  #fail(): void {
    if (this.isOpen) {
      this.close();
      this.owner.handleFailure();
    }
  }

  #createError(code: "ERR" | "UNAVAILABLE" | "OUTCOME_UNKNOWN", cause = this.#closeCause): ProbeKvError {
    return new ProbeKvError(code, `the connection to ${this.owner.host}:${this.owner.port} failed: ${cause}`);
  }
}
