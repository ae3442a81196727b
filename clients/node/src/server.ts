// The connections to one server.

import { type Command, Connection, type ConnectionOwner, type ConnectionSettings } from "./connection.js";
import { ProbeKvError } from "./errors.js";

const AVOIDANCE_MS = 5000;

export interface ServerSettings extends ConnectionSettings {
  maxConnections: number;
}

export class Server implements ConnectionOwner {
  readonly #idleConnections: Connection[] = [];
  readonly #leasedConnections = new Set<Connection>();
  /** Each resumes a call that waits for a lease, in the order of their arrival. */
  readonly #waiters = new Set<() => void>();
  #leaseCount = 0;
  #pipeline?: Connection;
  /** Carries only commands that never wait for a lock. */
  #control?: Connection;
  #isProbing = false;
  #isClosed = false;
  #avoidanceExpiry = 0;

  constructor(
    readonly host: string,
    readonly port: number,
    private readonly settings: ServerSettings,
  ) {}

  isAvoided(): boolean {
    return performance.now() < this.#avoidanceExpiry;
  }

  /** Returns the connection that calls share. The server aborts a command whose lock wait delays them. */
  getPipeline(): Connection {
    return (this.#pipeline = this.#pipeline?.isOpen ? this.#pipeline : this.#openConnection());
  }

  async callControl(command: Command): Promise<unknown> {
    this.#control = this.#control?.isOpen ? this.#control : this.#openConnection();
    return this.#control.sendCommand(command, this.settings.failoverTimeoutMs);
  }

  /** Returns a connection that no other call uses until `releaseConnection`. */
  async acquireConnection(timeoutMs: number): Promise<Connection> {
    if (this.#leaseCount < this.settings.maxConnections) {
      this.#leaseCount++;
    } else {
      await this.#waitForLease(timeoutMs);
    }
    try {
      let connection = this.#idleConnections.pop();
      while (connection && !connection.isOpen) {
        connection = this.#idleConnections.pop();
      }
      connection ??= this.#openConnection();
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

  /** A lock wait and an unresponsive server both delay a reply. A PING on another connection tells them apart. */
  handleResponseTimeout(): void {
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
    this.#avoidanceExpiry = performance.now() + AVOIDANCE_MS;
  }

  isIdle(): boolean {
    return this.#leaseCount === 0 && !this.#pipeline?.hasPendingCommands();
  }

  close(): void {
    this.#isClosed = true;
    this.#closeConnections("the client is closed");
  }

  #closeConnections(cause: string): void {
    for (const connection of [this.#pipeline, this.#control, ...this.#idleConnections, ...this.#leasedConnections]) {
      connection?.close(cause);
    }
  }

  #openConnection(): Connection {
    if (this.#isClosed) {
      throw new ProbeKvError("UNAVAILABLE", `the client has closed its connections to ${this.host}:${this.port}`);
    }
    try {
      return new Connection(this, this.settings);
    } catch (error) {
      throw new ProbeKvError("UNAVAILABLE", `cannot load the credentials: ${String(error)}`);
    }
  }

  #waitForLease(timeoutMs: number): Promise<void> {
    return new Promise((resolve, reject) => {
      const timer = setTimeout(() => {
        this.#waiters.delete(resumeCall);
        reject(new ProbeKvError("OVERLOADED", `all ${this.settings.maxConnections} connections stayed in use`));
      }, timeoutMs);
      const resumeCall = (): void => {
        clearTimeout(timer);
        if (this.isAvoided()) {
          // The calls in the queue must not wait for the failed server's timeouts one after the other.
          queueMicrotask(() => this.#returnLease());
          reject(new ProbeKvError("UNAVAILABLE", `a connection to ${this.host}:${this.port} has failed`));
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
