/** @import { Changed, Failure, Message, Operation } from "./messages.js" */
/** @import { Session } from "./session.js" */
/** @import { ErrorListener, FeedListener, Revision } from "./types.js" */
import { AbreastError, ProtocolViolation } from "./error.js";
import { HistorySearch } from "./history-search.js";
import { encode } from "./json.js";
import { parsePlace } from "./place.js";
import { CLOSED } from "./session.js";

/** Past this many revisions and changes that wait for the handler, the feed stops reading. */
const MOST_WAITING = 10_000;

/** This much of a message weighs as one more change. */
const LENGTH_A_CHANGE = 2048;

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
  /** @type {{ revision: Revision, weight: number }[]} */
  #waiting = [];
  /** What has come since the last whole revision. */
  #receivedLength = 0;
  #weight = 0;
  #handling = false;
  #closing = false;
  /**
   * What ended the feed. The handler gets the revisions before it first.
   * @type {AbreastError | undefined}
   */
  #error;
  /** Finds a node that has the next revision, if one lacks it. */
  #search;
  /**
   * The changes of the next revision that have come so far, if it comes in parts.
   * @type {Changed["do"][]}
   */
  #parts = [];

  /**
   * @param {Session} session
   * @param {number | string} after a revision, or the `place` of one
   * @param {FeedListener} onRevision
   * @param {ErrorListener} onError
   */
  constructor(session, after, onRevision, onError) {
    const place = parsePlace(after);
    this.#session = session;
    this.#search = new HistorySearch(session);
    this.#cluster = place.cluster;
    this.#last = place.revision;
    this.#mark = place.mark;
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
    this.#search.noteSources();
    this.#parts = [];
    this.#receivedLength = 0;
    const id = this.#session.newId();
    return [id, encode({ op: "changes", id, after: this.#last, mark: this.#mark, parts: true })];
  }

  /** @param {Message} message */
  receive(message) {
    this.served = true;
    this.#session.link.confirmWorking();
    if (message.op === "subscribed") this.#mark ??= message.mark;
    try {
      if (message.op === "changed") {
        const { revisions, more } = message;
        for (const next of revisions) {
          this.#receivedLength += this.#session.link.messageLength / revisions.length;
          this.#keep(next, Boolean(more) && next === revisions.at(-1));
        }
      }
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
    return this.#search.onRefusal(failure);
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

  /**
   * @param {Changed} changed
   * @param {boolean} goesOn whether more of its changes follow
   */
  #keep({ mark, ...next }, goesOn) {
    if (next.revision !== this.#last + 1) {
      throw new ProtocolViolation(`the change feed went from ${this.#last} to ${next.revision}`);
    }
    if (goesOn || this.#parts.length > 0) this.#parts.push(next.do);
    if (goesOn) return;
    if (this.#parts.length > 0) next.do = Object.freeze(this.#parts.splice(0).flat());
    this.#last++;
    this.#mark = mark;
    this.#search = HistorySearch.afterRevision(this.#session);
    const weight = 1 + next.do.length + Math.floor(this.#receivedLength / LENGTH_A_CHANGE);
    this.#receivedLength = 0;
    this.#weight += weight;
    const place = `${this.#cluster}:${next.revision}${mark === undefined ? "" : `@${mark}`}`;
    this.#waiting.push({ revision: Object.freeze({ ...next, place }), weight });
  }

  async #handle() {
    if (this.#handling) return;
    this.#handling = true;
    try {
      for (let next = this.#waiting.shift(); next && !this.#closing; next = this.#waiting.shift()) {
        this.#weight -= next.weight;
        if (this.#weight < MOST_WAITING / 2) this.#session.resume(this);
        await this.#onRevision(next.revision);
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
