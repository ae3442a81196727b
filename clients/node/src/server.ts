// The connections to one server.

import { type Command, Connection, type ConnectionOwner, type ConnectionSettings } from "./connection.js";
import { ProbeKvError } from "./errors.js";
import { ConnectionPool, type PoolOwner } from "./pool.js";

const AVOIDANCE_MS = 5000;

export interface ServerSettings extends ConnectionSettings {
  maxConnections: number;
}

export class Server implements ConnectionOwner, PoolOwner {
  /** A transaction's function may await a call of another kind, so no two kinds wait for the same connections. */
  readonly pools: Record<"transactions" | "reads" | "executes", ConnectionPool>;
  /** The first takes new commands. The others are draining or closed. */
  #pipelines: Connection[] = [];
  /** Carries only commands that never wait for a lock. */
  #control?: Connection;
  #isProbing = false;
  #isClosed = false;
  #avoidanceExpiry = 0;
  #failureExpiry = 0;

  constructor(
    readonly host: string,
    readonly port: number,
    private readonly settings: ServerSettings,
  ) {
    const createPool = (): ConnectionPool => new ConnectionPool(this, settings.maxConnections);
    this.pools = { transactions: createPool(), reads: createPool(), executes: createPool() };
  }

  isAvoided(): boolean {
    return performance.now() < this.#avoidanceExpiry;
  }

  hasRecentFailure(): boolean {
    return performance.now() < this.#failureExpiry;
  }

  /** Returns the connection that calls share. The server aborts a command whose lock wait delays them. */
  getPipeline(): Connection {
    const pipeline = this.#pipelines.at(0);
    if (!pipeline?.isOpen || pipeline.isDraining) {
      this.#pipelines = [this.openConnection(), ...this.#pipelines.filter((connection) => connection.isOpen)];
    }
    return this.#pipelines[0];
  }

  async callControl(command: Command): Promise<unknown> {
    this.#control = this.#control?.isOpen ? this.#control : this.openConnection();
    return this.#control.sendCommand(command, this.settings.failoverTimeoutMs);
  }

  /** A lock wait and an unresponsive server both delay a reply. A PING on another connection tells them apart. */
  handleResponseTimeout(connection: Connection): void {
    if (this.#pipelines.includes(connection) && connection.getPendingCount() > 1) {
      // Its first command may wait for an unavailable shard, or a load balancer may have a dead server behind it.
      connection.abandon();
    }
    if (this.#isProbing) {
      return;
    }
    this.#isProbing = true;
    void this.callControl(["PING"])
      .catch(() => {
        this.handleFailure();
        this.#closeConnections(`no reply to PING within ${this.settings.failoverTimeoutMs} ms`);
      })
      .finally(() => (this.#isProbing = false));
  }

  handleFailure(): void {
    this.#failureExpiry = this.#avoidanceExpiry = performance.now() + AVOIDANCE_MS;
  }

  /** A load balancer chooses another server only for a new connection. Calls that wait for a lease keep waiting. */
  handleShutdown(): void {
    this.#avoidanceExpiry = performance.now() + AVOIDANCE_MS;
    for (const pool of Object.values(this.pools)) {
      pool.closeIdleConnections();
    }
  }

  isIdle(): boolean {
    const hasPendingCommand = this.#pipelines.some((pipeline) => pipeline.getPendingCount() > 0);
    return !hasPendingCommand && Object.values(this.pools).every((pool) => pool.isIdle());
  }

  close(): void {
    this.#isClosed = true;
    this.#closeConnections("the client is closed");
  }

  #closeConnections(cause: string): void {
    const pooled = Object.values(this.pools).flatMap((pool) => pool.listConnections());
    for (const connection of [...this.#pipelines, this.#control, ...pooled]) {
      connection?.close(cause);
    }
  }

  openConnection(): Connection {
    if (this.#isClosed) {
      throw new ProbeKvError("UNAVAILABLE", `the client has closed its connections to ${this.host}:${this.port}`);
    }
    try {
      return new Connection(this, this.settings);
    } catch (error) {
      throw new ProbeKvError("UNAVAILABLE", `cannot load the credentials: ${String(error)}`);
    }
  }
}
