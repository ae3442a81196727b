// Prints the rate of payments from one process, and checks their sum. Run `npx tsc` first.
import { randomUUID } from "node:crypto";
import { performance } from "node:perf_hooks";
import { argv, cpuUsage, stdout } from "node:process";
import { Client, Operations } from "probekv";

const CUSTOMER_COUNT = 100_000;
const MERCHANT_COUNT = 100;
const [addresses, callName, concurrency, seconds] = argv.slice(2);
if (argv.length !== 6 || !["execute", "runIdempotent"].includes(callName)) {
  throw new Error("usage: node benchmark.js ADDRESSES execute|runIdempotent CONCURRENCY SECONDS");
}
const client = new Client(addresses);
const runId = randomUUID().slice(0, 8);
const startTime = performance.now();
let paymentCount = 0;

function payMerchant(paymentId) {
  const customer = `{${runId}:customer:${Math.floor(Math.random() * CUSTOMER_COUNT)}}`;
  // The busiest merchant gets a fifth of the payments.
  const merchant = `${runId}:merchant:${Math.floor(Math.random() ** 3 * MERCHANT_COUNT)}`;
  const moveMoney = async (txn) => txn.putInt(customer, (await txn.getInt(customer)) - 1n).add(merchant, 1);
  return callName === "execute"
    ? client.execute(customer + paymentId, new Operations().add(customer, -1, -1e9).add(merchant, 1))
    : client.runIdempotent(customer + paymentId, moveMoney, { initialLocks: [customer] });
}

async function runWorker() {
  while (performance.now() - startTime < 1000 * seconds) {
    await payMerchant(`:${paymentCount++}`);
  }
}

await Promise.all(Array.from({ length: Number(concurrency) }, runWorker));
const rate = Math.round((1000 * paymentCount) / (performance.now() - startTime));
const cpuMicros = Math.round((cpuUsage().user + cpuUsage().system) / paymentCount);
const balances = await client.getAll(Array.from({ length: MERCHANT_COUNT }, (_, i) => `${runId}:merchant:${i}`));
client.close();
const total = balances.reduce((sum, balance) => sum + Number(balance), 0);
if (total !== paymentCount) {
  throw new Error(`the merchants have ${total} after ${paymentCount} payments`);
}
stdout.write(`Node.js ${callName} x${concurrency}: ${rate} payments/s, ${cpuMicros} us of client CPU each\n`);
