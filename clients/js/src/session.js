/** @import { Failure, Message, Operation, Timer } from "./messages.js" */
/** @import { ClientOptions, ConnectionState } from "./types.js" */
import { backoffMs } from "./backoff.js";
import { Delay } from "./delay.js";
import { Doubts } from "./doubts.js";
import { AbreastError, isTransient, tell } from "./error.js";
import { encode } from "./json.js";
import { Link } from "./link.js";
import { Visibility } from "./visibility.js";

const MOST_OPERATIONS = 100_000;

/** A message that comes sooner after a notice of lag may have been sent together with it. */
const RUN_GAP_MS = 500;

/** A timer that is set for longer fires at once. */
const LONGEST_TIMER_MS = 2 ** 31 - 1;

/** @type {Failure} */
export const CLOSED = { code: "unavailable", message: "the group, feed or client has been closed" };

/** A client's unfinished operations, started again in their first order on each new connection. */
export class Session {
  /** The revision of this client's last acknowledged commit. */
  writtenRevision = 0;
  /** The highest revision that any node has mentioned. */
  newestRevision = 0;
  /** The latest time of a revision in any answer or push. */
  revisionTime = 0;
  /** @type {Set<(connection: ConnectionState) => void>} */
  connectionListeners = new Set();
  doubts = new Doubts();
  delay = new Delay(() => {
    // Ending a group that doesn't exist is the cheapest request that has an answer.
    const id = this.newId();
    this.link.send(encode({ op: "unsubscribe", id }));
    return id;
  });
  /** @type {Map<Operation, { id: number, failures: number, retry: Timer, paused: boolean }>} */
  #operations = new Map();
  /** @type {Map<number, Operation>} */
  #attempts = new Map();
  /**
   * Operations that last: groups and change feeds.
   * @type {Set<Operation>}
   */
  #subscriptions = new Set();
  /** When the last message came, if that was a notice of lag. */
  #noticeAt = -Infinity;
  /** When the message at hand came, or else the first of the notices that run up to it. */
  #runBeganAt = 0;
  #lastId = 0;
  #closed = false;

  /**
   * @param {readonly string[]} urls
   * @param {ClientOptions} options
   */
  constructor(urls, options) {
    this.timeoutMs = Math.min(options.timeoutMs ?? 30_000, LONGEST_TIMER_MS);
    this.visibility = new Visibility(options.hiddenEveryMs, (hiddenEveryMs) => {
      for (const group of [...this.#subscriptions]) {
        if ((group.ownEveryMs ?? Infinity) < hiddenEveryMs) this.#restart(group);
      }
    });
    const linkOptions = { ...options, timeoutMs: this.timeoutMs };
    this.link = new Link(urls, linkOptions, {
      onState: (connection) => {
        for (const listener of [...this.connectionListeners]) tell(listener, connection);
      },
      onConnected: ({ revision }) => {
        this.delay.noteInTime();
        this.newestRevision = Math.max(this.newestRevision, revision);
        for (const operation of this.#operations.keys()) this.start(operation);
      },
      onSlowMessage: (ms) => {
        if (this.delay.onWait(ms)) this.reviewGroups();
      },
      onMessage: (message) => this.#route(message),
      servedGroups: () =>
        new Map(
          [...this.#subscriptions].flatMap((group) =>
            group.served && group.attemptAnew ? [group.attemptAnew()] : [],
          ),
        ),
      onDisconnected: (reason, loss) => {
        this.delay.disconnected();
        for (const operation of [...this.#operations.keys()]) {
          this.#forgetAttempt(operation);
          operation.quarantine?.disconnected(loss);
          operation.disconnected(reason);
        }
      },
      onRejected: (failure, mayPass) => {
        for (const operation of [...this.#operations.keys()]) {
          if (!(mayPass && operation.lasts)) this.fail(operation, failure);
        }
      },
    });
    this.visibility.start();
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
    this.#operations.set(operation, { id: 0, failures: 0, retry: undefined, paused: false });
    if (operation.lasts) this.#subscriptions.add(operation);
    this.start(operation);
  }

  /**
   * Ends a group's or a feed's attempt, and makes no other until it is resumed.
   * @param {Operation} operation
   */
  pause(operation) {
    const progress = this.#operations.get(operation);
    if (!progress || progress.paused) return;
    progress.paused = true;
    this.#endAttempt(operation, "the group is paused");
  }

  /**
   * Asks for a group again, if a node has it or is about to.
   * @param {Operation} group
   */
  #restart(group) {
    if (!this.#attempts.has(this.#operations.get(group)?.id ?? 0)) return;
    this.#endAttempt(group, "the page has just been hidden or shown");
    this.start(group);
  }

  /**
   * @param {Operation} operation
   * @param {string} reason
   */
  #endAttempt(operation, reason) {
    this.tell(operation, { op: "unsubscribe" });
    this.#forgetAttempt(operation);
    operation.quarantine?.disconnected(undefined);
    operation.disconnected(reason);
  }

  /** @param {Operation} operation */
  resume(operation) {
    const progress = this.#operations.get(operation);
    if (!progress?.paused) return;
    progress.paused = false;
    this.start(operation);
  }

  /** Has every group look again at whether it is live. */
  reviewGroups() {
    for (const subscription of this.#subscriptions) subscription.review?.();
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
    this.#forgetAttempt(operation);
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
    for (const subscription of this.#subscriptions) subscription.stop?.();
    this.visibility.close();
    this.link.close();
    for (const operation of [...this.#operations.keys()]) this.fail(operation, CLOSED);
  }

  /** @param {Operation} operation */
  #forgetAttempt(operation) {
    const progress = this.#operations.get(operation);
    if (!progress) return;
    clearTimeout(progress.retry);
    progress.retry = undefined;
    this.#attempts.delete(progress.id);
  }

  /**
   * Makes an attempt at an operation that is due one, and at those that waited for it.
   * @param {Operation | undefined} first
   */
  start(first) {
    for (let next = first; next && this.#attempt(next); ) next = next.next;
  }

  /** @param {Operation} operation */
  #attempt(operation) {
    const progress = this.#operations.get(operation);
    if (!progress || !this.link.node) return false;
    if (progress.paused || progress.retry || this.#attempts.has(progress.id)) return false;
    const holdMs = operation.quarantine?.holdMs(this.link.nodeName) ?? 0;
    if (holdMs > 0) this.#startIn(holdMs, operation);
    const attempt = holdMs > 0 ? undefined : operation.attempt();
    if (!attempt) return false;
    const [id, request] = attempt;
    progress.id = id;
    operation.quarantine?.started();
    this.#attempts.set(id, operation);
    this.link.send(request);
    return true;
  }

  /**
   * @param {number} waitMs
   * @param {Operation} operation
   */
  #startIn(waitMs, operation) {
    const progress = this.#operations.get(operation);
    if (!progress) return;
    progress.retry = setTimeout(() => {
      progress.retry = undefined;
      this.start(operation);
    }, waitMs);
  }

  /** @param {Message} message */
  #route(message) {
    const now = performance.now();
    if (now - this.#noticeAt >= RUN_GAP_MS) this.#runBeganAt = now;
    this.#noticeAt = message.op === "lagging" ? now : -Infinity;
    if (message.op === "committed") this.delay.onCommitted(message.time);
    if (this.delay.onMessage(this.link.messageLength)) this.reviewGroups();
    const id = message.id ?? 0;
    const operation = this.#attempts.get(id);
    if (operation && message.op === "error" && message.request !== "modify") {
      this.#attempts.delete(id);
      operation.quarantine?.answered();
      this.#refuse(operation, message);
    } else if (operation) {
      if ("time" in message) {
        this.newestRevision = Math.max(this.newestRevision, message.revision);
        this.revisionTime = Math.max(this.revisionTime, message.time ?? 0);
        this.link.confirmWorking();
      }
      if (message.op === "committed") {
        this.writtenRevision = Math.max(this.writtenRevision, message.revision);
      }
      const progress = this.#operations.get(operation);
      if (progress) progress.failures = 0;
      operation.receive(message);
    } else if (this.delay.onAnswer(id)) {
      this.reviewGroups();
    }
    // A congested socket delays notices, so only a quiet one or the group's own push ends a lag.
    if (message.op === "alive") {
      for (const subscription of this.#subscriptions) subscription.overhear?.(this.#runBeganAt);
    } else if (message.op === "snapshot" || message.op === "delta") {
      operation?.overhear?.(now);
    }
    this.delay.probeIfDue(() => [...this.#subscriptions].some((it) => it.served && it.review));
  }

  /**
   * The operation tries the same node again if that still serves a group, or no other has room.
   * @param {Operation} operation
   * @param {Failure} failure
   */
  #refuse(operation, failure) {
    if (!isTransient(failure)) {
      const waitMs = operation.elsewhere?.(failure);
      if (waitMs === undefined) this.fail(operation, failure, true);
      else if (waitMs > 0) this.#startIn(waitMs, operation);
      return;
    }
    const wantsToMove = operation.refused(failure) && !this.link.isLastResort(failure);
    if (wantsToMove && ![...this.#subscriptions].some(({ served }) => served)) {
      this.link.leave(failure);
      return;
    }
    const progress = this.#operations.get(operation);
    if (!progress || failure.code === "out_of_order") return this.start(operation);
    const waitMs = (failure.retry_after_ms ?? 0) + backoffMs(25, 400, progress.failures++);
    this.#startIn(waitMs, operation);
    if (operation.lasts && failure.code === "overloaded") this.link.report(failure);
  }
}
