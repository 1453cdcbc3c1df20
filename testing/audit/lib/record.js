// The record: events in the order that this process saw them. It goes straight to a file, since a
// large heap would pause the clients.
import { createReadStream, createWriteStream } from "node:fs";
import { createInterface } from "node:readline";
import { pipeline } from "node:stream/promises";
import { createGunzip, createGzip } from "node:zlib";
import { json } from "./values.js";

export const now = () => Math.round(performance.timeOrigin + performance.now());

const gzip = createGzip({ level: 1, chunkSize: 1 << 20 });
let unwritten = "";

export function note(kind, fields) {
  unwritten += `${json({ t: now(), kind, ...fields })}\n`;
  if (unwritten.length < 1 << 18 || gzip.writableEnded) return;
  gzip.write(unwritten);
  unwritten = "";
}

/** Keeps all that is noted until `work` ends. */
export async function recordTo(file, work) {
  const written = pipeline(gzip, createWriteStream(file));
  await work().catch((error) => note("aborted", { reason: error.stack }));
  gzip.end(unwritten);
  await written;
}

export async function readRecord(file) {
  const events = [];
  const lines = createInterface(createReadStream(file).pipe(createGunzip({ chunkSize: 1 << 20 })));
  for await (const line of lines) events.push(JSON.parse(line));
  return events;
}
