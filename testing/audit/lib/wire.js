// The raw protocol, with everything that is sent and received written to the record.
import { createHash } from "node:crypto";
import { once } from "node:events";
import plain from "node:http";
import secure from "node:https";
import { text as readText } from "node:stream/consumers";
import { createSecureContext } from "node:tls";
import WebSocket from "ws";
import { note } from "./record.js";
import { claimsOf } from "./tenants.js";
import { json } from "./values.js";

const LONG_STRING = /"[\w+/=]{10000,}"/g;

/** Parses JSON, with a digest in place of each long string. */
export function parse(text) {
  if (text.length < 100_000) return JSON.parse(text);
  const digest = (long) => `"#${createHash("sha1").update(long).digest("hex")}"`;
  return JSON.parse(text.replace(LONG_STRING, digest));
}

const LOST = { op: "lost" };
// One for all connections, since making one takes long enough to starve the clients.
const secureContext = createSecureContext();
let connections = 0;

export class Connection {
  #socket;
  #waiting = new Map();
  #ids = 0;
  onMessage = () => {};
  isOpen = true;

  /** `hello` resolves to the first message. The connection is dropped after `patienceMs` of silence. */
  constructor(url, who, token, patienceMs = 2500) {
    this.conn = ++connections;
    this.url = url;
    const path = claimsOf(who) ? "/v1/ws?handover=1" : "/v1/ws";
    this.#socket = new WebSocket(`${url.replace("http", "ws")}${path}`, { secureContext });
    this.hello = new Promise((resolve) => this.#waiting.set(undefined, resolve));
    note("open", { conn: this.conn, url, who });
    const silence = setTimeout(() => this.close(), patienceMs);
    this.#socket.on("open", () => token && this.sendUnrecorded(json({ op: "auth", token })));
    this.#socket.on("error", () => {}); // "close" follows
    this.#socket.on("message", (data) => {
      if (!this.isOpen) return;
      silence.refresh();
      const message = parse(data.toString());
      note("received", { conn: this.conn, message });
      if (message.op !== "alive") this.#answer(message.id, message);
      this.onMessage(message);
    });
    this.closed = new Promise((resolve) =>
      this.#socket.on("close", (code) => {
        clearTimeout(silence);
        if (this.isOpen) note("closed", { conn: this.conn, code });
        this.isOpen = false;
        for (const id of this.#waiting.keys()) this.#answer(id, LOST);
        resolve(code);
      }),
    );
  }

  #answer(id, message) {
    this.#waiting.get(id)?.(message);
    this.#waiting.delete(id);
  }

  nextId() {
    return ++this.#ids;
  }

  send(message) {
    if (!this.isOpen) return;
    const text = json(message);
    note("sent", { conn: this.conn, message: parse(text) });
    this.#socket.send(text);
  }

  sendUnrecorded(text) {
    this.#socket.send(text);
  }

  /** Resolves to the first answer with that id, or to `{op: "lost"}`. */
  answer(id) {
    if (!this.isOpen) return Promise.resolve(LOST);
    return new Promise((resolve) => this.#waiting.set(id, resolve));
  }

  request(op, body, id = this.nextId()) {
    this.send({ op, id, ...body });
    return this.answer(id);
  }

  /** Stops or starts reading, as a console does that freezes. */
  setStalled(isStalled) {
    if (isStalled) this.#socket.pause();
    else this.#socket.resume();
  }

  close() {
    if (this.isOpen) note("closed", { conn: this.conn, byClient: true });
    this.isOpen = false;
    this.#socket.terminate();
  }
}

/** One HTTP request, not recorded. Resolves to `{status, text}` and the answer's own fields. */
export async function http(url, token, body, timeoutMs = 5000, headers = {}) {
  try {
    const request = (url.startsWith("https") ? secure : plain).request(url, {
      method: body ? "POST" : "GET",
      headers: token ? { ...headers, authorization: `Bearer ${token}` } : headers,
      secureContext,
      signal: AbortSignal.timeout(timeoutMs),
    });
    request.on("error", () => {}); // One that follows the answer's head also ends its body.
    const [response] = await once(request.end(body), "response");
    const text = await readText(response);
    return { status: response.statusCode, text, ...(text.startsWith("{") ? parse(text) : {}) };
  } catch (error) {
    return { ...LOST, reason: error.code ?? error.name };
  }
}

/** A commit or a query over HTTP, recorded as a connection with one request. */
export async function post(url, who, token, op, body, timeoutMs) {
  const conn = ++connections;
  note("open", { conn, url, who });
  note("sent", { conn, message: { op, id: 1, ...parse(json(body)) } });
  const { text, ...answer } = await http(`${url}/v1/${op}`, token, json(body), timeoutMs);
  if (!text) return answer;
  const success = op === "commit" ? "committed" : "result";
  const message = { op: answer.status === 200 ? success : "error", ...answer, id: 1 };
  note("received", { conn, message });
  return message;
}

/** How long to wait for a whole graph to pass through nodes that have only just started. */
export const COLD_START_MS = 60_000;
