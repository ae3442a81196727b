// Tests the installed package on a server with TLS. checks.packages sets the PROBEKV_ variables.
import assert from "node:assert/strict";
import { Buffer } from "node:buffer";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer } from "node:net";
import { env } from "node:process";
import { afterEach, beforeEach, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { Client, divideSlots, getDirectoryCredentials, Operations, ProbeKvError } from "probekv";

// It has a RESP frame, a keyword and the suffix of an error.
const TEXT = '\ufeffçà 支付 🙂\r\n*1\r\n$4\r\nQUIT\r\n DEL x "delta":1 (operation 7)';
const FOR_UPDATE = { forUpdate: true };
let client, tag, balance, payment;

function createClient(credentials, options) {
  return new Client(env.PROBEKV_RESP_ADDRESS, { credentials, failoverTimeoutMs: 60_000, ...options });
}

function createWriter(options) {
  return createClient(getDirectoryCredentials(`${env.PROBEKV_USERS}/writer`), options);
}

function write(operations) {
  return client.execute(`record:${randomUUID()}`, operations);
}

beforeEach(() => {
  client = createWriter();
  tag = `{${randomUUID()}}`;
  [balance, payment] = [`${tag}:balance`, `${tag}:payment`];
});

afterEach(() => client.close());

test("execute returns the first result to a rebuilt repeat", async () => {
  const options = { digest: "5", recordExpiry: new Date(Date.now() + 86_400_000), traceId: "t" };
  for (const result of [TEXT, "second"]) {
    const operations = new Operations().add(balance, 5).put(tag, result);
    assert.equal(await client.execute(payment, operations, { ...options, result }), TEXT);
  }
  assert.deepEqual(await client.getAll([balance, tag]), ["5", TEXT]);
  assert.equal(await client.getOutcome(payment), "COMMITTED");
  const other = new Operations().add(balance, 6);
  await assert.rejects(client.execute(payment, other, { digest: "6" }), { code: "IDEMPOTENCY_MISMATCH" });
});

test("a decline names its operation and is final", async () => {
  const operations = new Operations().ifAbsent(tag).add(balance + TEXT, -5, 0);
  for (let index = 0; index < 2; index++) {
    await assert.rejects(client.execute(payment, operations), { code: "CONDITION_FAILED", operationIndex: 1 });
    await write(new Operations().add(balance + TEXT, 100));
  }
  assert.equal(await client.getOutcome(payment), "DECLINED");
});

test("an expired request is not retried", async () => {
  const options = { recordExpiry: new Date("2020-01-01") };
  const expected = { code: "OUTCOME_UNKNOWN", isPermanent: true };
  await assert.rejects(client.execute(payment, new Operations().add(balance, 1), options), expected);
  await assert.rejects(
    client.runIdempotent(payment, (txn) => txn.add(balance, 1), options),
    expected,
  );
  assert.equal(await client.get(balance), null);
});

test("runIdempotent commits once and stores a decline", async () => {
  const amount = 2n ** 62n + 1n;
  const creditAccount = async (txn) => txn.putInt(balance, (await txn.getInt(balance)) + amount).getInt(balance);
  const options = { initialLocks: [balance], label: "credit" };
  assert.deepEqual(await client.runIdempotent(payment, creditAccount, options), { isRepeat: false, value: amount });
  assert.deepEqual(await client.runIdempotent(payment, creditAccount, options), { isRepeat: true, value: undefined });
  for (const body of [(txn) => txn.add(balance, 1).decline("no funds"), creditAccount]) {
    await assert.rejects(client.runIdempotent(`${payment}2`, body), { code: "CONDITION_FAILED", detail: "no funds" });
  }
  assert.equal(await client.getInt(balance), amount);
});

test("a transaction reads its writes, also concurrently", async () => {
  const [binaryKey, binaryValue] = [Buffer.from(`${tag}\xff`, "latin1"), Buffer.of(0xfe)];
  const keys = [balance, tag, binaryKey];
  const expected = [Buffer.from("10"), null, binaryValue];
  await write(new Operations().putInt(balance, 7).put(tag, "old"));
  const values = await client.runTransaction((txn) => {
    txn.add(balance, 1).add(balance, 2).delete(tag).put(binaryKey, binaryValue, 3_600_000);
    return Promise.all(keys.map((key) => txn.getBytes(key, FOR_UPDATE)));
  });
  assert.deepEqual(values, expected);
  assert.deepEqual(await client.getAllBytes(keys), expected);
  await assert.rejects(client.get(binaryKey), TypeError);
});

test("an error of the function commits nothing", async () => {
  const error = new ProbeKvError("ABORTED", "from another call");
  const throwError = async (txn) => {
    txn.put(balance, (await txn.get(balance, FOR_UPDATE)) ?? "1");
    throw error;
  };
  await assert.rejects(client.runTransaction(throwError), (thrown) => thrown === error);
  await assert.rejects(client.runIdempotent(payment, throwError), (thrown) => thrown === error);
  assert.deepEqual(await client.runIdempotent(payment, (txn) => txn.get(balance)), { isRepeat: false, value: null });
});

test("a deadlock victim is retried although it catches the error", async () => {
  let attemptCount = 0;
  let lockCount = 0;
  let openBarrier;
  const barrier = new Promise((resolve) => (openBarrier = resolve));
  const increment = async (txn, key) => txn.putInt(key, (await txn.getInt(key, FOR_UPDATE)) + 1n);
  const incrementBoth = (first, second) =>
    client.runTransaction(async (txn) => {
      attemptCount++;
      await increment(txn, first);
      if (++lockCount === 2) {
        openBarrier();
      }
      await barrier;
      await increment(txn, second).catch(() => {});
    });
  await Promise.all([incrementBoth(tag, balance), incrementBoth(balance, tag)]);
  assert.ok(attemptCount > 2);
  assert.deepEqual(await client.getAll([tag, balance]), ["2", "2"]);
});

test("the deadline ends a lock wait", async () => {
  const options = { timeoutMs: 200 };
  await client.runTransaction(async (txn) => {
    await txn.get(balance, FOR_UPDATE);
    await assert.rejects(
      client.runTransaction((other) => other.get(balance), options),
      { code: "TXN_TIMEOUT" },
    );
    const operations = new Operations().put(balance, "1");
    await assert.rejects(client.execute(payment, operations, options), { code: "OUTCOME_UNKNOWN" });
  });
});

test("calls beyond maxConnections wait, beside pipelined ones on the same key", async (context) => {
  const limited = createWriter({ maxConnections: 2 });
  context.after(() => limited.close());
  const increment = async (txn) => txn.putInt(balance, (await txn.getInt(balance, FOR_UPDATE)) + 1n);
  const options = { retryTimeoutMs: 120_000 };
  await Promise.all(
    Array.from({ length: 40 }, (_, index) =>
      index % 2 === 0
        ? limited.runTransaction(increment, options)
        : limited.execute(payment + index, new Operations().add(balance, 1), options),
    ),
  );
  assert.equal(await client.getInt(balance), 40n);
});

test("scans and snapshots", async () => {
  const prefix = randomUUID();
  const [keys, spreadKeys] = [tag, prefix].map((start) => Array.from({ length: 25 }, (_, i) => `${start}:${10 + i}`));
  await write([...keys, ...spreadKeys].reduce((operations, key) => operations.put(key, TEXT), new Operations()));
  execFileSync(env.PROBEKV_CREATE_SNAPSHOT, [prefix]);
  await write(new Operations().delete(spreadKeys[0]));

  const listEntries = async (txn) => {
    const entries = [];
    for await (const { key, value } of txn.scan(tag, { start: keys[3], end: keys[20], reverse: true, pageSize: 4 })) {
      entries.push([key, value]);
    }
    return entries;
  };
  const expected = keys.slice(3, 20).map((key) => [key, TEXT]);
  assert.deepEqual(await client.runTransaction(listEntries, { readOnly: true }), expected.reverse());
  const foundKeys = [];
  for (let cursor of divideSlots(3)) {
    while (cursor) {
      const page = await client.scanSnapshot(prefix, prefix, { cursor, pageSize: 4 });
      foundKeys.push(...page.entries.map((entry) => entry.key));
      cursor = page.nextCursor;
    }
  }
  assert.deepEqual(foundKeys.sort(), spreadKeys);
  await assert.rejects(client.scanSnapshot("missing", prefix), { code: "ERR" });
});

test("the feed resumes at a cursor", { timeout: 120_000 }, async () => {
  const readWrites = async (subscription) => {
    const [commit] = (await subscription.poll()).commits;
    return commit?.writes.map((item) => [item.op, item.key, item.valueBytes, item.delta]) ?? readWrites(subscription);
  };
  const subscription = await client.subscribe({ prefixes: [tag] });
  await write(new Operations().add(balance, 2n ** 62n + 1n));
  assert.deepEqual(await readWrites(subscription), [["add", balance, null, 2n ** 62n + 1n]]);
  await write(new Operations().put(tag + TEXT, Buffer.of(0xff)));
  const resumed = await client.subscribe({ cursor: subscription.cursor, prefixes: [tag] });
  assert.deepEqual(await readWrites(resumed), [["put", tag + TEXT, Buffer.of(0xff), null]]);
});

test("transactions that fill their pool can still read through the client", async (context) => {
  const limited = createWriter({ maxConnections: 1 });
  context.after(() => limited.close());
  const readFee = async (txn) => txn.putInt(balance, (await txn.getInt(balance, FOR_UPDATE)) + (await limited.getInt(tag)));
  await limited.runTransaction(readFee, { timeoutMs: 20_000 });
  assert.equal(await client.get(balance), "0");
});

/** Answers the commands of each connection in order, and none from the first that has the text "stall". */
async function startStallingServer(context) {
  const server = createServer((socket) => {
    let isStalled = false;
    socket.on("error", () => {});
    socket.on("data", (data) => {
      for (const command of data.toString().split("*").slice(1)) {
        isStalled ||= command.includes("stall");
        if (!isStalled) {
          socket.write("+OK\r\n");
        }
      }
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  return `127.0.0.1:${server.address().port}`;
}

test("an execute without a reply delays no other for long", async (context) => {
  const stalled = new Client(await startStallingServer(context), { routesToLeaders: false });
  context.after(() => stalled.close());
  const operations = new Operations().add("key", 1);
  await stalled.execute("first", operations);
  stalled.execute("stall", operations, { maxAttempts: 1 }).catch(() => {});
  await stalled.execute("second", operations, { timeoutMs: 9000 });
});

test("stalled executes that fill their pool fail no other", { todo: "node-outage-fills-execute-pool" }, async (context) => {
  const stalled = new Client(await startStallingServer(context), { routesToLeaders: false, maxConnections: 1 });
  context.after(() => stalled.close());
  const operations = new Operations().add("key", 1);
  await stalled.execute("first", operations);
  stalled.execute("stall", operations, { maxAttempts: 1 }).catch(() => {});
  await stalled.execute("second", operations, { timeoutMs: 2000 });
});

/**
 * Returns a client with three idle connections for transactions, three for reads, and a pipeline. As behind a load
 * balancer, those answer with `refusal`, and new ones succeed. The first command with the text "delayed" is answered
 * by `sendDelayedReply`.
 */
async function connectToStoppingServer(context, refusal) {
  const state = { isStopping: false, refusalCount: 0 };
  const server = createServer((socket) => {
    const isOld = !state.isStopping;
    socket.on("error", () => {});
    socket.on("data", (data) => {
      for (const command of data.toString().split("*").slice(1)) {
        if (command.includes("delayed") && !state.sendDelayedReply) {
          state.sendDelayedReply = () => socket.write("+delayed\r\n");
          state.delayedSocket = socket;
        } else if (isOld && state.isStopping) {
          state.refusalCount++;
          socket.write(`-${refusal}\r\n`);
        } else {
          socket.write(/TXN.BEGIN|MGET/.test(command) ? "*1\r\n$5\r\nvalue\r\n" : "+OK\r\n");
        }
      }
    });
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  context.after(() => server.close());
  const balanced = new Client(`127.0.0.1:${server.address().port}`, { routesToLeaders: false, failoverTimeoutMs: 60_000 });
  context.after(() => balanced.close());
  await Promise.all(["a", "b", "c"].flatMap((key) => [balanced.runIdempotent(key, () => {}), balanced.get(key)]));
  await balanced.execute("first", new Operations());
  state.isStopping = true;
  return { balanced, state };
}

const SHUTDOWN_REFUSALS = [
  "UNAVAILABLE server 4 is shutting down; begin again with RETRY token",
  "OUTCOME_UNKNOWN another copy of the request may commit; this one failed with UNAVAILABLE " +
    "server 4 was removed from the cluster, and is shutting down",
];

test("a retry after a shutdown refusal opens a connection", async (context) => {
  const options = { maxAttempts: 2 };
  for (const refusal of SHUTDOWN_REFUSALS) {
    const { balanced, state } = await connectToStoppingServer(context, refusal);
    assert.equal((await balanced.runIdempotent("key", () => 1, options)).value, 1);
    assert.equal(await balanced.get("key"), "value");
    assert.equal(state.refusalCount, 1);
  }
});

test("a shutdown refusal replaces the pipeline, which closes after its last reply", async (context) => {
  const { balanced, state } = await connectToStoppingServer(context, SHUTDOWN_REFUSALS[0]);
  const execute = (key) => balanced.execute(key, new Operations(), { result: "OK", maxAttempts: 1 });
  const [refused, delayed] = ["refused", "delayed"].map(execute);
  delayed.catch(() => {});
  await assert.rejects(refused, { ownCode: "UNAVAILABLE" });
  const [next, closed] = [execute("next"), once(state.delayedSocket, "close")];
  state.sendDelayedReply();
  assert.deepEqual(await Promise.all([delayed, next]), ["delayed", "OK"]);
  await closed;
});

test("an unavailable shard closes no connection", async (context) => {
  const { balanced } = await connectToStoppingServer(context, "UNAVAILABLE shard 1 has no leader");
  await assert.rejects(balanced.runIdempotent("key", () => {}, { maxAttempts: 5 }), { detail: /shard 1 has no leader/ });
});

test("no commit is sent after the deadline", async () => {
  const addAfterDelay = async (txn) => {
    await setTimeout(300);
    txn.add(balance, 1);
  };
  const expected = { code: "TXN_TIMEOUT", detail: /before TXN.BEGIN was sent/ };
  await assert.rejects(client.runTransaction(addAfterDelay, { timeoutMs: 200 }), expected);
  assert.equal(await client.get(balance), null);
});

test("a body that does not await its reads commits nothing", async () => {
  for (const initialLocks of [[], [tag]]) {
    let credit;
    const transfer = (txn) => {
      txn.add(balance, -1);
      credit = assert.rejects(txn.getInt(tag, FOR_UPDATE).then((value) => txn.putInt(tag, value + 1n)));
    };
    await assert.rejects(client.runTransaction(transfer, { initialLocks }), { code: "ERR" });
    await credit;
    assert.deepEqual(await client.getAll([balance, tag]), [null, null]);
  }
});

test("a long decline is stored", async () => {
  for (const body of [(txn) => txn.decline("支".repeat(43)), (txn) => txn.add(balance, 1)]) {
    await assert.rejects(client.runIdempotent(payment, body), { code: "CONDITION_FAILED", detail: /支{42}/ });
  }
});

test("a false condition names its operation", async () => {
  await assert.rejects(write(new Operations().add(balance, 1).ifExists(tag)), { operationIndex: 1 });
});

test("a failure of the client does not deny a commit", async (context) => {
  const operations = new Operations().add(balance, 1);
  const distrustful = createClient({ caFile: env.PROBEKV_OTHER_CA });
  context.after(() => distrustful.close());
  await client.execute(payment, operations);
  client.close();
  for (const failed of [client, distrustful]) {
    await assert.rejects(failed.execute(payment, operations), { code: "OUTCOME_UNKNOWN", ownCode: "ERR" });
  }
});

test("a feed from now starts at the subscription", async () => {
  for (const cursor of [null, "$"]) {
    assert.notEqual((await client.subscribe({ cursor })).cursor, "$");
  }
});

test("an IPv6 address is not parsed as a URL", async (context) => {
  const port = env.PROBEKV_RESP_ADDRESS.split(":")[1];
  const credentials = getDirectoryCredentials(`${env.PROBEKV_USERS}/writer`);
  const mapped = new Client(`[::ffff:127.0.0.1]:${port}`, { credentials, routesToLeaders: false });
  context.after(() => mapped.close());
  // The certificate does not have this form of the address.
  await assert.rejects(
    mapped.runTransaction((txn) => txn.get(balance), { maxAttempts: 1 }),
    { detail: /the connection to ::ffff:127.0.0.1:\d+ failed/ },
  );
});

test("users", async (context) => {
  const caFile = `${env.PROBEKV_USERS}/reader/ca.crt`;
  const password = readFileSync(`${env.PROBEKV_USERS}/reader/password`, "utf8").trim();
  const [reader, ...refusedClients] = [
    { caFile, user: "reader", password },
    { caFile, user: "reader", password: "wrong" },
    { caFile },
    { caFile: env.PROBEKV_OTHER_CA, user: "reader", password },
  ].map((credentials) => createClient(credentials));
  context.after(() => [reader, ...refusedClients].forEach((item) => item.close()));
  assert.equal(await reader.get(balance), null);
  await assert.rejects(reader.execute(payment, new Operations().add(balance, 1)), { code: "ERR" });
  for (const refused of refusedClients) {
    await assert.rejects(refused.get(balance), { code: "ERR" });
  }
});

test("invalid arguments", async () => {
  for (const delta of [1.5, 2 ** 53, 2n ** 63n, "1"]) {
    assert.throws(() => new Operations().add("key", delta), RangeError);
  }
  assert.throws(() => new Operations().put("key", "\ud800"), RangeError);
  assert.throws(() => new Operations().put("key", ["1", "DEL", "other"]), TypeError);
  assert.throws(() => new Client("db1"), RangeError);
  await assert.rejects(write(new Operations().put("k".repeat(5000), "1")), { code: "ERR" });
  client.close();
  await assert.rejects(client.get("key"), { code: "ERR" });
});
