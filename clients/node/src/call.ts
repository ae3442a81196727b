// The attempts of one call.

import type { Command, Connection } from "./connection.js";
import { excludeCommit, isContention, ProbeKvError } from "./errors.js";
import type { Argument } from "./operations.js";
import type { TransactionOptions } from "./options.js";
import { type RetryBudget, RetryPolicy } from "./retry.js";
import type { Router } from "./routing.js";
import type { Server } from "./server.js";

/** What the calls of one client share. */
export interface CallContext {
  readonly router: Router;
  readonly budget: RetryBudget;
}

export class Call {
  readonly retries: RetryPolicy;
  #server?: Server;
  #failedServer?: Server;

  constructor(
    private readonly context: CallContext,
    readonly options: TransactionOptions = {},
    private readonly isIdempotent = false,
  ) {
    this.retries = new RetryPolicy(options, isIdempotent, context.budget);
  }

  chooseServer(key: Argument): Server {
    return (this.#server = this.context.router.chooseServer(key, this.#failedServer));
  }

  /** Creates the command once `connection` is ready, and sends it unless the deadline has passed. */
  async sendCommand(connection: Connection, createCommand: () => Command): Promise<unknown> {
    if (!connection.isReady) {
      await connection.waitUntilReady(this.retries.getReplyTimeoutMs()).catch((error: ProbeKvError) => {
        // Another server may have a valid certificate.
        const canFailOver = error.isLocal && this.context.router.hasResponsiveServer();
        throw canFailOver ? new ProbeKvError("UNAVAILABLE", error.detail) : error;
      });
    }
    const command = createCommand();
    this.retries.requireTime(command[0]);
    return connection.sendCommand(command, this.retries.getReplyTimeoutMs());
  }

  /** A server that answers may still be cut off from its peers, so the attempt after an outage uses another. */
  waitOrThrow(error: ProbeKvError): Promise<void> {
    const isOutage = !isContention(error.ownCode) && error.ownCode !== "OVERLOADED";
    this.#failedServer = isOutage ? this.#server : undefined;
    return this.retries.waitOrThrow(error);
  }

  /**
   * Sends a command that is safe to repeat, until it succeeds or the retries end. After contention or an outage
   * it takes a connection of its own, on which it can wait without delaying others.
   */
  async runCommand(key: Argument, createCommand: () => Command, isPipelined: boolean): Promise<unknown> {
    for (;;) {
      try {
        const server = this.chooseServer(key);
        const reply = await (isPipelined
          ? this.#callPipelined(server, createCommand)
          : this.#callAlone(server, createCommand));
        this.context.budget.recordSuccess();
        return reply;
      } catch (error) {
        if (!(error instanceof ProbeKvError)) {
          throw error;
        }
        isPipelined &&= error.ownCode === "OVERLOADED";
        await this.waitOrThrow(this.isIdempotent ? error : excludeCommit(error));
      }
    }
  }

  async #callPipelined(server: Server, createCommand: () => Command): Promise<unknown> {
    const pipeline = server.getPipeline();
    try {
      return await this.sendCommand(pipeline, createCommand);
    } catch (error) {
      if (!pipeline.isAbandoned) {
        throw error;
      }
      this.retries.recordUnknownOutcome();
      return this.#callAlone(server, createCommand);
    }
  }

  async #callAlone(server: Server, createCommand: () => Command): Promise<unknown> {
    const pool = this.isIdempotent ? server.pools.executes : server.pools.reads;
    const connection = await pool.acquireConnection(this.retries.getReplyTimeoutMs());
    try {
      return await this.sendCommand(connection, createCommand);
    } finally {
      pool.releaseConnection(connection);
    }
  }
}
