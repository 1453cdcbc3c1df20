/** @import { Failure, Message, Operation, Timer } from "./messages.js" */
/** @import { ClientOptions } from "./types.js" */
import { backoffMs } from "./backoff.js";
import { AbreastError, isTransient } from "./error.js";
import { encode } from "./json.js";
import { Link } from "./link.js";

const MOST_OPERATIONS = 100_000;

/** @type {Failure} */
export const CLOSED = { code: "unavailable", message: "it was closed" };

/** A client's unfinished operations, started again in their first order on each new connection. */
export class Session {
  /** The revision of this client's last acknowledged commit. */
  writtenRevision = 0;
  /** The highest revision that any node has mentioned. */
  newestRevision = 0;
  /** @type {Map<Operation, { id: number, failures: number, retry: Timer }>} */
  #operations = new Map();
  /** @type {Map<number, Operation>} */
  #attempts = new Map();
  /**
   * Operations that last: groups and change feeds.
   * @type {Set<Operation>}
   */
  #subscriptions = new Set();
  #lastId = 0;
  #closed = false;

  /**
   * @param {readonly string[]} urls
   * @param {ClientOptions} options
   */
  constructor(urls, options) {
    this.timeoutMs = options.timeoutMs ?? 30_000;
    this.link = new Link(urls, options, {
      onConnected: ({ revision }) => {
        this.newestRevision = Math.max(this.newestRevision, revision);
        for (const operation of this.#operations.keys()) this.#start(operation);
      },
      onMessage: (message) => this.#route(message),
      onDisconnected: (reason) => {
        this.#attempts.clear();
        for (const [operation, { retry }] of [...this.#operations]) {
          clearTimeout(retry);
          operation.disconnected(reason);
        }
      },
      onRejected: (failure) => this.#failAll(failure),
    });
  }

  newId() {
    return ++this.#lastId;
  }

  /** @param {Operation} operation */
  add(operation) {
    if (this.#closed || this.#operations.size >= MOST_OPERATIONS) {
      const message = `this client has ${MOST_OPERATIONS} unanswered requests; slow down`;
      const failure = this.#closed ? CLOSED : { code: "overloaded", message };
      operation.failed(new AbreastError(failure), false);
      return;
    }
    this.#operations.set(operation, { id: 0, failures: 0, retry: undefined });
    if (operation.overhear) this.#subscriptions.add(operation);
    if (this.link.node) this.#start(operation);
  }

  /**
   * Sends a request about an operation's current attempt, if it has one.
   * @param {Operation} operation
   * @param {object} request
   */
  tell(operation, request) {
    const id = this.#operations.get(operation)?.id;
    if (id !== undefined && this.#attempts.has(id)) this.link.send(encode({ ...request, id }));
  }

  /**
   * Forgets an operation, and says whether it was unfinished.
   * @param {Operation} operation
   */
  remove(operation) {
    const progress = this.#operations.get(operation);
    if (!progress) return false;
    clearTimeout(progress.retry);
    this.#attempts.delete(progress.id);
    this.#subscriptions.delete(operation);
    return this.#operations.delete(operation);
  }

  /**
   * @param {Operation} operation
   * @param {Failure} failure
   */
  fail(operation, failure, answered = false) {
    if (this.remove(operation)) operation.failed(new AbreastError(failure), answered);
  }

  close() {
    this.#closed = true;
    this.link.close();
    this.#failAll(CLOSED);
  }

  get closed() {
    return this.#closed;
  }

  /** @param {Failure} failure */
  #failAll(failure) {
    for (const operation of [...this.#operations.keys()]) this.fail(operation, failure);
  }

  /** @param {Operation} operation */
  #start(operation) {
    const progress = this.#operations.get(operation);
    if (!progress) return;
    const [id, request] = operation.attempt();
    progress.id = id;
    this.#attempts.set(id, operation);
    this.link.send(request);
  }

  /** @param {Message} message */
  #route(message) {
    const id = message.id ?? 0;
    const operation = this.#attempts.get(id);
    if (operation && message.op === "error" && message.request !== "modify") {
      this.#attempts.delete(id);
      this.#refuse(operation, message);
    } else if (operation) {
      if ("time" in message) {
        this.newestRevision = Math.max(this.newestRevision, message.revision);
        this.link.confirmWorking();
      }
      if (message.op === "committed") {
        this.writtenRevision = Math.max(this.writtenRevision, message.revision);
      }
      operation.receive(message);
    }
    // A congested socket delays notices, so only a quiet one or the group's own push ends a lag.
    if (message.op === "alive") {
      for (const subscription of this.#subscriptions) subscription.overhear?.();
    } else if (message.op === "snapshot" || message.op === "delta") {
      operation?.overhear?.();
    }
  }

  /**
   * A node that still serves a group is worth keeping, so the operation tries it again.
   * @param {Operation} operation
   * @param {Failure} failure
   */
  #refuse(operation, failure) {
    if (!isTransient(failure)) {
      this.fail(operation, failure, true);
      return;
    }
    if (operation.refused(failure) && ![...this.#subscriptions].some(({ served }) => served)) {
      this.link.leave(failure);
      return;
    }
    const progress = this.#operations.get(operation);
    if (!progress) return;
    const waitMs = (failure.retry_after_ms ?? 0) + backoffMs(25, 400, progress.failures++);
    progress.retry = setTimeout(() => this.#start(operation), waitMs);
  }
}
