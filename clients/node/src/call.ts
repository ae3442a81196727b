// The attempts of one call.

import type { Command } from "./connection.js";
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

  /** A server that answers may still be cut off from its peers, so the attempt after an outage uses another. */
  waitOrThrow(error: ProbeKvError): Promise<void> {
    const isOutage = !isContention(error.ownCode) && error.ownCode !== "OVERLOADED";
    this.#failedServer = isOutage ? this.#server : undefined;
    return this.retries.waitOrThrow(error);
  }

  /**
   * Sends a command that is safe to repeat, until it succeeds or the retries end. After contention it takes a
   * connection of its own, on which it can wait for a lock.
   */
  async runCommand(key: Argument, createCommand: () => Command, isPipelined: boolean): Promise<unknown> {
    for (;;) {
      try {
        const server = this.chooseServer(key);
        const reply = await (isPipelined
          ? server.callPipelined(createCommand(), this.retries.getReplyTimeoutMs())
          : this.#callAlone(server, createCommand));
        this.context.budget.recordSuccess();
        return reply;
      } catch (error) {
        if (!(error instanceof ProbeKvError)) {
          throw error;
        }
        isPipelined &&= !isContention(error.ownCode);
        await this.waitOrThrow(this.isIdempotent ? error : excludeCommit(error));
      }
    }
  }

  async #callAlone(server: Server, createCommand: () => Command): Promise<unknown> {
    const connection = await server.acquireConnection(this.retries.getReplyTimeoutMs());
    try {
      return await connection.sendCommand(createCommand(), this.retries.getReplyTimeoutMs());
    } finally {
      server.releaseConnection(connection);
    }
  }
}
