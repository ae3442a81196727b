// @ts-check
// A transfer, a deadlock and a dropped connection. The argument is a RESP port's HOST:PORT.
import { once } from "node:events";
import { Redis } from "ioredis";

const SOURCE = "example:node:source";
const TARGET = "example:node:target";

/**
 * Sends the commands and TXN.COMMIT in one round trip.
 * @param {Redis} connection
 * @param {[string, ...string[]][]} commands
 * @returns {Promise<string>} "OK", or the error code
 */
async function commitCommands(connection, commands) {
  const pipeline = connection.pipeline();
  for (const [name, ...commandArguments] of commands) {
    pipeline.call(name, commandArguments);
  }
  const replies = await pipeline.call("TXN.COMMIT").exec();
  // TXN.COMMIT repeats any earlier error, so its reply is the transaction's outcome.
  const [error, reply] = replies?.at(-1) ?? [];
  if (reply === "OK") {
    return reply;
  }
  return error?.name === "ReplyError" ? error.message.split(" ")[0] : "OUTCOME_UNKNOWN";
}

/**
 * @param {Redis} connection
 * @param {string} title
 * @returns {Promise<void>}
 */
async function printBalances(connection, title) {
  console.log(`${title}: ${(await connection.mget(SOURCE, TARGET)).join(" ")}`);
}

if (process.argv.length !== 3) {
  throw new Error("usage: node transfer.mjs HOST:PORT");
}
// A transaction belongs to one connection, so concurrent transactions need one each.
const first = new Redis(`redis://${process.argv[2]}`);
const second = first.duplicate();

await first.mset(SOURCE, 100, TARGET, 0);
await commitCommands(first, [
  ["TXN.BEGIN"],
  ["TXN.ADD", SOURCE, "-30", "MIN", "0"],
  ["TXN.ADD", TARGET, "30"],
]);
await printBalances(first, "after transfer");

await first.pipeline().call("TXN.BEGIN").call("TXN.GETFORUPDATE", SOURCE).exec();
await second.pipeline().call("TXN.BEGIN").call("TXN.GETFORUPDATE", TARGET).exec();
const outcomes = await Promise.all([
  commitCommands(first, [["TXN.GETFORUPDATE", TARGET]]),
  commitCommands(second, [["TXN.GETFORUPDATE", SOURCE]]),
]);
console.log(`deadlock victims: ${outcomes.filter((code) => code === "DEADLOCK").length}`);

await first.pipeline().call("TXN.BEGIN").call("TXN.SET", SOURCE, 0).exec();
first.disconnect(true);
await once(first, "ready");
// ioredis has reconnected. The second half of the transfer is refused.
console.log(`commit after reconnect: ${await commitCommands(first, [["TXN.SET", TARGET, "100"]])}`);
await printBalances(first, "after dropped connection");

await Promise.all([first.quit(), second.quit()]);
