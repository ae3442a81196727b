// @ts-check
// Transfers and a deadlock with ioredis's defaults. The argument is a RESP port's HOST:PORT.
import { randomUUID } from "node:crypto";
import { setTimeout } from "node:timers/promises";
import { Redis } from "ioredis";

const SOURCE = "example:node:source";
const TARGET = "example:node:target";
const RETRYABLE_CODES = ["DEADLOCK", "LOCK_TIMEOUT", "ABORTED", "UNAVAILABLE", "OVERLOADED"];
const MAX_ATTEMPT_COUNT = 10;

if (process.argv.length !== 3) {
  throw new Error("usage: node transfer.mjs HOST:PORT");
}
const client = new Redis(`redis://${process.argv[2]}`);

/** @returns {string} */
function createPaymentKey() {
  return `example:node:payment:${randomUUID()}`;
}

/**
 * Returns the first word of an error reply. Without a reply, the outcome is unknown.
 * @param {unknown} error
 * @returns {string}
 */
function getCode(error) {
  const isReply = error instanceof Error && error.name === "ReplyError";
  return isReply ? error.message.split(" ")[0] : "OUTCOME_UNKNOWN";
}

/**
 * @param {(string | number)[]} options
 * @returns {Promise<string[]>} the token, and then the values
 */
async function beginTransaction(...options) {
  return /** @type {string[]} */ (await client.call("TXN.BEGIN", options));
}

/**
 * Applies once per paymentKey, however often it is sent.
 * @param {string} paymentKey
 * @param {number} amount
 * @returns {Promise<void>}
 */
async function transferInOneRequest(paymentKey, amount) {
  const operations = ["ADDMIN", SOURCE, -amount, 0, "ADD", TARGET, amount];
  await client.call("TXN.EXEC", paymentKey, "EX", 86400, ...operations);
}

/**
 * @param {string} paymentKey
 * @param {number} amount
 * @returns {Promise<string>}
 */
async function attemptTransfer(paymentKey, amount) {
  // With the digest, DUPLICATE means that this transfer has committed, not another one.
  const options = ["IDEMPOTENCY", paymentKey, "EX", 86400, "DIGEST", `${SOURCE} ${TARGET} ${amount}`];
  const [token, source, target] = await beginTransaction(...options, "GETFORUPDATE", SOURCE, TARGET);
  try {
    if (Number(source) < amount) {
      // Unlike TXN.ROLLBACK, this fails unless the reads were valid, and it is final.
      await client.call("TXN.DECLINE", token);
      return "DECLINED";
    }
    const writes = ["SET", SOURCE, Number(source) - amount, "SET", TARGET, Number(target) + amount];
    await client.call("TXN.COMMIT", token, ...writes);
    return "OK";
  } catch (error) {
    await client.call("TXN.ROLLBACK", token).catch(() => {});
    throw error;
  }
}

/**
 * @param {string} paymentKey makes every retry safe
 * @param {number} amount
 * @returns {Promise<string>} "OK", "DECLINED" or an error code
 */
async function transferAfterReading(paymentKey, amount) {
  let isUnknown = false;
  for (let attemptIndex = 0; ; attemptIndex++) {
    const code = await attemptTransfer(paymentKey, amount).catch(getCode);
    if (["OK", "DECLINED", "DUPLICATE"].includes(code)) {
      return code === "DUPLICATE" ? "OK" : code;
    }
    if (code === "CONDITION_FAILED") {
      // An earlier attempt has stored the decline.
      return "DECLINED";
    }
    isUnknown ||= code === "OUTCOME_UNKNOWN";
    const mayRetry = code === "OUTCOME_UNKNOWN" || RETRYABLE_CODES.includes(code);
    if (!mayRetry || attemptIndex + 1 === MAX_ATTEMPT_COUNT) {
      return isUnknown ? "OUTCOME_UNKNOWN" : code;
    }
    await setTimeout(10 * 2 ** attemptIndex);
  }
}

/**
 * @param {string} token
 * @param {string} key
 * @returns {Promise<unknown>} "OK" or an error code
 */
function lockAndCommit(token, key) {
  return client
    .call("TXN.GETFORUPDATE", token, key)
    .then(() => client.call("TXN.COMMIT", token))
    .catch(getCode);
}

await client.mset(SOURCE, 100, TARGET, 0);

const paymentKey = createPaymentKey();
await transferInOneRequest(paymentKey, 30);
await transferInOneRequest(paymentKey, 30);
console.log("after a transfer and its resend:", ...(await client.mget(SOURCE, TARGET)));

console.log("transfer of 50:", await transferAfterReading(createPaymentKey(), 50));
console.log("transfer of 50:", await transferAfterReading(createPaymentKey(), 50));
console.log("after both:", ...(await client.mget(SOURCE, TARGET)));

const [first] = await beginTransaction("GETFORUPDATE", SOURCE);
const [second] = await beginTransaction("GETFORUPDATE", TARGET);
const outcomes = await Promise.all([lockAndCommit(first, TARGET), lockAndCommit(second, SOURCE)]);
console.log(`deadlock victims: ${outcomes.filter((code) => code === "DEADLOCK").length}`);

await client.quit();
