// A bounded set of connections to one server, each of which serves one call at a time.

import type { Connection } from "./connection.js";
import { ProbeKvError } from "./errors.js";

export interface PoolOwner {
  readonly host: string;
  readonly port: number;
  hasRecentFailure(): boolean;
  openConnection(): Connection;
}

export class ConnectionPool {
  readonly #idleConnections: Connection[] = [];
  readonly #leasedConnections = new Set<Connection>();
  /** Each resumes a call that waits for a lease, in the order of their arrival. */
  readonly #waiters = new Set<() => void>();
  #leaseCount = 0;

  constructor(
    private readonly owner: PoolOwner,
    private readonly maxConnections: number,
  ) {}

  /** Returns a connection that no other call uses until `releaseConnection`. */
  async acquireConnection(timeoutMs: number): Promise<Connection> {
    if (this.#leaseCount < this.maxConnections) {
      this.#leaseCount++;
    } else {
      await this.#waitForLease(timeoutMs);
    }
    try {
      let connection = this.#idleConnections.pop();
      while (connection && !connection.isOpen) {
        connection = this.#idleConnections.pop();
      }
      connection ??= this.owner.openConnection();
      this.#leasedConnections.add(connection);
      return connection;
    } catch (error) {
      this.#returnLease();
      throw error;
    }
  }

  releaseConnection(connection: Connection): void {
    this.#leasedConnections.delete(connection);
    if (connection.isOpen) {
      this.#idleConnections.push(connection);
    }
    this.#returnLease();
  }

  closeIdleConnections(): void {
    for (const connection of this.#idleConnections.splice(0)) {
      connection.close();
    }
  }

  isIdle(): boolean {
    return this.#leaseCount === 0;
  }

  listConnections(): Connection[] {
    return [...this.#idleConnections, ...this.#leasedConnections];
  }

  #waitForLease(timeoutMs: number): Promise<void> {
    const { owner } = this;
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        this.#waiters.delete(resumeCall);
        reject(new ProbeKvError("OVERLOADED", `all ${this.maxConnections} connections stayed in use`));
      }, timeoutMs);
      const resumeCall = (): void => {
        clearTimeout(timer);
        if (owner.hasRecentFailure()) {
          // The calls in the queue must not wait for the failed server's timeouts one after the other.
          queueMicrotask(() => this.#returnLease());
          reject(new ProbeKvError("UNAVAILABLE", `a connection to ${owner.host}:${owner.port} has failed`));
        } else {
          resolve();
        }
      };
      this.#waiters.add(resumeCall);
    });
  }

  #returnLease(): void {
    const [resumeCall] = this.#waiters;
    if (resumeCall) {
      this.#waiters.delete(resumeCall);
      resumeCall();
    } else {
      this.#leaseCount--;
    }
  }
}
