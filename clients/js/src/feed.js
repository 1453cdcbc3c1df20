/** @import { Changed, Failure, Message, Operation } from "./messages.js" */
/** @import { Session } from "./session.js" */
/** @import { ErrorListener, FeedListener, Revision } from "./types.js" */
import { AbreastError, ProtocolViolation } from "./error.js";
import { HistorySearch } from "./history-search.js";
import { encode } from "./json.js";
import { CLOSED } from "./session.js";

/** Past this many revisions and changes that wait for the handler, the feed stops reading. */
const MOST_WAITING = 10_000;

/**
 * Hands a handler every revision after a place, one at a time.
 * @implements {Operation}
 */
export class Feed {
  lasts = true;
  served = false;
  #session;
  #onRevision;
  #onError;
  /** @type {string | undefined} */
  #cluster;
  /** The last revision received. */
  #last;
  /** Its mark, if it came with one. */
  #mark;
  /** @type {Revision[]} */
  #waiting = [];
  #weight = 0;
  #handling = false;
  #closing = false;
  /**
   * What ended the feed. The handler gets the revisions before it first.
   * @type {AbreastError | undefined}
   */
  #error;
  /**
   * The search for a node that has the next revision, once one has lacked it.
   * @type {HistorySearch | undefined}
   */
  #search;
  /**
   * The node that gave the last revision, and all those known since. Hints leave out a silent one.
   * @type {Set<string>}
   */
  #sources = new Set();

  /**
   * @param {Session} session
   * @param {number | string} after a revision, or the `place` of one
   * @param {FeedListener} onRevision
   * @param {ErrorListener} onError
   */
  constructor(session, after, onRevision, onError) {
    const parts = /^(?:(.+):)?(\d{1,15})(?:@(\d{1,15}))?$/.exec(String(after));
    if (!parts) {
      const message = `"${after}" is neither a revision nor the place of one`;
      throw new AbreastError({ code: "bad_request", message });
    }
    this.#session = session;
    this.#cluster = parts[1];
    this.#last = Number(parts[2]);
    this.#mark = parts[3] ? Number(parts[3]) : undefined;
    this.#onRevision = onRevision;
    this.#onError = onError;
  }

  /** @returns {[number, string] | undefined} */
  attempt() {
    const { cluster } = this.#session.link;
    this.#cluster ??= cluster;
    if (this.#cluster !== cluster) {
      const message = `the place is in cluster ${this.#cluster}, not ${cluster}; after a restore, start from a new export`;
      this.#session.fail(this, { code: "wrong_cluster", message });
      return undefined;
    }
    this.#noteSources();
    const id = this.#session.newId();
    const mark = this.#session.link.hasFeature("marks") ? this.#mark : undefined;
    return [id, encode({ op: "changes", id, after: this.#last, mark })];
  }

  /** @param {Message} message */
  receive(message) {
    this.served = true;
    this.#session.link.confirmWorking();
    try {
      if (message.op === "changed") for (const next of message.revisions) this.#keep(next);
    } finally {
      void this.#handle();
    }
    if (this.#weight > MOST_WAITING) this.#session.pause(this);
  }

  /**
   * Nodes keep histories of different lengths, so each one is asked before the feed ends.
   * @param {Failure} failure
   */
  elsewhere(failure) {
    if (failure.code !== "compacted") return undefined;
    this.served = false;
    this.#search ??= new HistorySearch(this.#session);
    this.#noteSources();
    return this.#search.onRefusal(failure, [...this.#sources]);
  }

  #noteSources() {
    const { addresses, node } = this.#session.link;
    for (const address of addresses) this.#sources.add(address);
    if (node) this.#sources.add(node);
  }

  refused() {
    this.served = false;
    return true;
  }

  disconnected() {
    this.served = false;
  }

  /** @param {AbreastError} error */
  failed(error) {
    this.#error = error;
    void this.#handle();
  }

  stop() {
    this.#closing = true;
  }

  close() {
    this.stop();
    this.#session.tell(this, { op: "unsubscribe" });
    this.#session.fail(this, CLOSED);
  }

  /** @param {Changed} changed */
  #keep({ mark, ...next }) {
    if (next.revision !== this.#last + 1) {
      throw new ProtocolViolation(`the change feed went from ${this.#last} to ${next.revision}`);
    }
    this.#last++;
    this.#mark = mark;
    this.#search = undefined;
    const { node } = this.#session.link;
    if (node && this.#sources.size > 1) this.#sources = new Set([node]);
    this.#weight += 1 + next.do.length;
    const place = `${this.#cluster}:${next.revision}${mark === undefined ? "" : `@${mark}`}`;
    this.#waiting.push(Object.freeze({ ...next, place }));
  }

  async #handle() {
    if (this.#handling) return;
    this.#handling = true;
    try {
      for (let next = this.#waiting.shift(); next && !this.#closing; next = this.#waiting.shift()) {
        this.#weight -= 1 + next.do.length;
        if (this.#weight < MOST_WAITING / 2) this.#session.resume(this);
        await this.#onRevision(next);
      }
      if (this.#error) throw this.#error;
    } catch (error) {
      // Going on would lose a revision that the consumer has not dealt with.
      const cause = /** @type {AbreastError} */ (error);
      if (!this.#closing || cause !== this.#error) queueMicrotask(() => this.#onError(cause));
      this.close();
    }
    this.#handling = false;
  }
}
