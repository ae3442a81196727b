// Runs the transfers of checks.packages, whose transfers.py describes the protocol.
import { argv, stdin, stdout } from "node:process";
import { createInterface } from "node:readline";
import { Client, Operations, ProbeKvError } from "probekv";

async function handleRequest(client, [kind, key, source, target, amountText, attempts]) {
  if (kind === undefined) {
    return client.close();
  }
  const amount = BigInt(amountText);
  const options = { maxAttempts: Number(attempts) || undefined };
  const moveMoney = async (txn) => {
    const balance = await txn.getInt(source, { forUpdate: true });
    if (balance < amount) {
      await txn.decline("insufficient funds");
    }
    txn.putInt(source, balance - amount).putInt(target, (await txn.getInt(target, { forUpdate: true })) + amount);
    txn.add(`${key}:count`, 1);
  };
  if (kind === "EXECUTE") {
    const operations = new Operations().add(source, -amount, 0).add(target, amount).add(`${key}:count`, 1);
    return client.execute(key, operations, options);
  }
  return kind === "IDEMPOTENT"
    ? client.runIdempotent(key, moveMoney, options)
    : client.runTransaction(moveMoney, options);
}

function formatError(error) {
  return error instanceof ProbeKvError ? `${error.code} ${error.ownCode} ${error.detail}` : `EXCEPTION ${error}`;
}

const clients = new Map();
for await (const line of createInterface({ input: stdin })) {
  const [requestId, clientId, ports, ...words] = line.split(" ");
  if (!clients.has(clientId)) {
    const addresses = ports.split(",").map((port) => `127.0.0.1:${port}`);
    const options = { failoverTimeoutMs: 1000 * Number(argv[2]), routesToLeaders: addresses.length > 1 };
    clients.set(clientId, new Client(addresses, options));
  }
  handleRequest(clients.get(clientId), words).then(
    () => stdout.write(`${requestId} REPLY\n`),
    (error) => stdout.write(`${requestId} ERROR ${formatError(error)}\n`),
  );
}
