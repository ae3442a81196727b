// Chooses the server of an attempt. Any server accepts any key, so a stale table costs only speed.

import { createLocalError } from "./errors.js";
import { type Argument, toBytes } from "./operations.js";
import { Server, type ServerSettings } from "./server.js";

export const SLOT_COUNT = 65536;
const REFRESH_INTERVAL_MS = 5000;
const MIN_REFRESH_INTERVAL_MS = 250;

type Shard = [firstSlot: number, lastSlot: number, host: Buffer, port: number];

const CRC32C_TABLE = Uint32Array.from({ length: 256 }, (_, checksum) => {
  for (let bit = 0; bit < 8; bit++) {
    checksum = (checksum >>> 1) ^ (checksum & 1 ? 0x82f63b78 : 0);
  }
  return checksum;
});

export function computeSlot(key: Argument): number {
  const bytes = toBytes(key);
  const tagStart = bytes.indexOf(0x7b) + 1;
  const tagEnd = tagStart > 0 ? bytes.indexOf(0x7d, tagStart) : -1;
  const [start, end] = tagEnd > tagStart ? [tagStart, tagEnd] : [0, bytes.length];
  let checksum = -1;
  for (let index = start; index < end; index++) {
    checksum = CRC32C_TABLE[(checksum ^ bytes[index]) & 0xff] ^ (checksum >>> 8);
  }
  return Number(BigInt.asUintN(64, BigInt(~checksum >>> 0) * 0x9e3779b97f4a7c15n) >> 48n);
}

function parseAddress(address: string): [host: string, port: number] {
  const match = /^\[?(.+?)\]?:(\d{1,5})$/.exec(address.trim());
  if (!match || Number(match[2]) < 1 || Number(match[2]) > 65535) {
    throw new RangeError(`address '${address}' is not HOST:PORT`);
  }
  return [match[1], Number(match[2])];
}

export class Router {
  readonly #servers = new Map<string, Server>();
  readonly #seeds: Server[];
  /** The leader of each slot. Until SLOTS has answered, the seeds share the slots. */
  #leaders: Server[];
  #refreshTime = -Infinity;
  #isClosed = false;

  constructor(
    addresses: readonly string[],
    private readonly settings: ServerSettings,
    private readonly routesToLeaders: boolean,
  ) {
    if (addresses.length === 0) {
      throw new RangeError("addresses is empty");
    }
    this.#seeds = addresses.map((address) => this.#getServer(...parseAddress(address)));
    this.#leaders = Array.from({ length: SLOT_COUNT }, (_, slot) => this.#seeds[slot % this.#seeds.length]);
  }

  /** Returns the leader of `key`, unless it is avoided or is `failedServer`, where the last attempt met an outage. */
  chooseServer(key: Argument, failedServer?: Server): Server {
    if (this.#isClosed) {
      throw createLocalError("ERR", "the client is closed");
    }
    const intervalMs = failedServer ? MIN_REFRESH_INTERVAL_MS : REFRESH_INTERVAL_MS;
    if (this.routesToLeaders && performance.now() - this.#refreshTime >= intervalMs) {
      void this.#refreshTable(failedServer);
    }
    const leader = this.#leaders[computeSlot(key)];
    return leader === failedServer || leader.isAvoided() ? this.#chooseRandomServer(failedServer) : leader;
  }

  hasResponsiveServer(): boolean {
    return [...this.#servers.values()].some((server) => !server.isAvoided());
  }

  close(): void {
    this.#isClosed = true;
    this.#servers.forEach((server) => server.close());
  }

  #getServer(host: string, port: number): Server {
    const server = this.#servers.get(`${host}:${port}`) ?? new Server(host, port, this.settings);
    this.#servers.set(`${host}:${port}`, server);
    return server;
  }

  #chooseRandomServer(failedServer?: Server): Server {
    const servers = [...this.#servers.values()];
    const responsive = servers.filter((server) => !server.isAvoided());
    const others = responsive.filter((server) => server !== failedServer);
    const candidates = [others, responsive].find((list) => list.length > 0) ?? servers;
    return candidates[Math.floor(Math.random() * candidates.length)];
  }

  async #refreshTable(failedServer?: Server): Promise<void> {
    this.#refreshTime = Infinity;
    // The calls report any error that is not specific to SLOTS.
    const reply = await this.#chooseRandomServer(failedServer)
      .callControl(["SLOTS"])
      .catch(() => []);
    const shards = reply as Shard[];
    this.#refreshTime = performance.now();
    if (shards.length === 0 || this.#isClosed) {
      return;
    }
    const usedServers = new Set(this.#seeds);
    const leaders = new Array<Server>(SLOT_COUNT).fill(this.#seeds[0]);
    for (const [firstSlot, lastSlot, host, port] of shards) {
      const leader = this.#getServer(host.toString(), port);
      usedServers.add(leader);
      leaders.fill(leader, firstSlot, lastSlot + 1);
    }
    this.#leaders = leaders;
    for (const [address, server] of this.#servers) {
      if (!usedServers.has(server) && server.isIdle()) {
        server.close();
        this.#servers.delete(address);
      }
    }
  }
}
