/** @import { AbreastError } from "./error.js" */
/** @import { Failure, Message, Operation, Timer } from "./messages.js" */
/** @import { Session } from "./session.js" */
import { encodeWithinLimit } from "./json.js";
import { QueryQuarantine } from "./quarantine.js";

/** Longer than an election, during which no other node could do better. */
const MOVE_AFTER_MS = 1500;

/** For each further node, once the trouble has outlasted an election. */
const LATER_MOVE_AFTER_MS = 300;

/**
 * A request with one answer, sent again until that comes or the time is up.
 * @template {Message["op"]} Op
 * @implements {Operation}
 */
export class Call {
  served = false;
  inFlight = false;
  /** @type {Timer} */
  timeout;
  /** @type {Failure | undefined} */
  lastRefusal;
  /** @type {(message: Extract<Message, { op: Op }>) => void} */
  #resolve = () => {};
  /** @type {(error: AbreastError) => void} */
  #reject = () => {};
  #answerOp;
  /** @type {number | undefined} */
  #firstSentHere;
  #moveAfterMs = MOVE_AFTER_MS;

  /**
   * @param {Session} session
   * @param {{ op: string, [field: string]: unknown }} request
   * @param {Op} answerOp
   */
  constructor(session, request, answerOp) {
    this.session = session;
    this.id = session.newId();
    this.text = encodeWithinLimit({ ...request, id: this.id });
    this.quarantine = request.op === "commit" ? undefined : new QueryQuarantine();
    this.#answerOp = answerOp;
    /** @type {Promise<Extract<Message, { op: Op }>>} */
    this.answer = new Promise((resolve, reject) => {
      this.#resolve = resolve;
      this.#reject = reject;
    });
  }

  begin() {
    const { session } = this;
    this.timeout = setTimeout(() => {
      const { cause } = session.link.state;
      const problem = this.inFlight ? "the node is slow" : (cause ?? "no node has answered yet");
      const message = `no answer in ${session.timeoutMs} ms: ${problem}`;
      session.fail(this, this.lastRefusal ?? { code: "unavailable", message });
    }, session.timeoutMs);
    session.add(this);
    return this.answer;
  }

  /** @returns {[number, string] | undefined} */
  attempt() {
    return this.sending(this.text);
  }

  /**
   * @param {string} text
   * @returns {[number, string]}
   */
  sending(text) {
    this.#firstSentHere ??= performance.now();
    this.inFlight = true;
    return [this.id, text];
  }

  /** @param {boolean} _mayHaveApplied */
  endAttempt(_mayHaveApplied) {
    this.inFlight = false;
  }

  /** @param {Message} message */
  receive(message) {
    if (message.op !== this.#answerOp) return;
    this.session.remove(this);
    clearTimeout(this.timeout);
    this.succeed(/** @type {Extract<Message, { op: Op }>} */ (message));
  }

  /** @param {Extract<Message, { op: Op }>} message */
  succeed(message) {
    this.#resolve(message);
  }

  /** @param {Failure} failure */
  refused(failure) {
    this.endAttempt(failure.code === "unknown_outcome");
    if (failure.code === "out_of_order") return false;
    this.lastRefusal = failure;
    // Moving sends every call again, which would feed an overload.
    const waitedMs = performance.now() - (this.#firstSentHere ?? 0);
    return failure.code !== "overloaded" && waitedMs >= this.#moveAfterMs;
  }

  disconnected() {
    this.endAttempt(true);
    this.#firstSentHere = undefined;
    if (this.lastRefusal) this.#moveAfterMs = LATER_MOVE_AFTER_MS;
  }

  /**
   * @param {AbreastError} error
   * @param {boolean} _answered
   */
  failed(error, _answered) {
    clearTimeout(this.timeout);
    this.#reject(error);
  }
}
