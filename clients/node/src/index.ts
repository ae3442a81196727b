export { Client, type ClientOptions, type Outcome } from "./client.js";
export { type Credentials, getDirectoryCredentials } from "./connection.js";
export { type ErrorCode, ProbeKvError } from "./errors.js";
export type { FeedBatch, FeedCommit, FeedOptions, FeedWrite, Subscription } from "./feed.js";
export { type Data, type Integer, Operations } from "./operations.js";
export type { ExecuteOptions, TransactionOptions } from "./options.js";
export { divideSlots, type ScanEntry, type ScanOptions, type ScanPage } from "./scan.js";
export type { ReadOptions, Transaction } from "./transaction.js";
