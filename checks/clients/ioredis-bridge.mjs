// @ts-check
// The bridge to ioredis, which it loads from the Node example. bridge.py describes the protocol.
import { createRequire } from "node:module";
import { createInterface } from "node:readline";

/** @type {typeof import("ioredis")} */
const { Redis } = createRequire(new URL("../../examples/node/", import.meta.url))("ioredis");

/**
 * @param {import("ioredis").Redis} client
 * @param {string[][]} commands
 * @returns {Promise<unknown>} the last reply
 */
async function runCommands(client, commands) {
  if (commands.length === 1) {
    return client.call(commands[0][0], commands[0].slice(1));
  }
  const pipeline = client.pipeline();
  commands.forEach(([name, ...words]) => pipeline.call(name, words));
  const replies = (await pipeline.exec()) ?? [];
  const [error] = replies.find(([error]) => error) ?? [];
  if (error) {
    throw error;
  }
  return replies.at(-1)?.[1];
}

/** @type {Map<string, import("ioredis").Redis>} */
const clients = new Map();
for await (const line of createInterface({ input: process.stdin })) {
  const [requestId, clientId, port, ...words] = line.split(" ");
  const client = clients.get(clientId) ?? new Redis(Number(port), "127.0.0.1").on("error", () => {});
  clients.set(clientId, client);
  if (words.length === 0) {
    client.disconnect();
    console.log(requestId, "REPLY");
    continue;
  }
  const commands = words.join(" ").split(" ; ");
  runCommands(
    client,
    commands.map((command) => command.split(" ")),
  ).then(
    (reply) => console.log(requestId, "REPLY", [reply].flat().join(" ")),
    (error) =>
      console.log(requestId, error.name === "ReplyError" ? `ERROR ${error.message}` : "DISCONNECTED"),
  );
}
