/** @import { Failure, Message, Operation } from "./messages.js" */
/** @import { Session } from "./session.js" */
/** @import { Turn } from "./writer.js" */
import { AbreastError } from "./error.js";
import { encodeWithinLimit } from "./json.js";
import { QueryQuarantine } from "./quarantine.js";

/** Longer than an election, during which no other node could do better. */
const MOVE_AFTER_MS = 1500;

/** For each further node, once the trouble has outlasted an election. */
const LATER_MOVE_AFTER_MS = 300;

/**
 * These come from the log, which looks up `writer` and `seq` first, so they settle every attempt.
 * `seq_reused` doesn't: the same commit gets it if its claims have changed since the first attempt.
 */
const SETTLING = ["guard_failed", "missing_vertex", "bad_value", "expired"];

/**
 * These settle only with a `revision`. Without one, a node had no room to read the commit, or the
 * log had none to remember its writer.
 */
const SETTLING_AT_A_REVISION = ["too_large", "graph_full"];

/** @param {AbreastError} refusal */
function settles({ code, revision }) {
  return (
    SETTLING.includes(code) || (SETTLING_AT_A_REVISION.includes(code) && revision !== undefined)
  );
}

/**
 * Sends a request until its one answer comes or the time is up.
 * @template {Message["op"]} Op
 * @param {Session} session
 * @param {{ op: string, writer?: string, seq?: number }} request
 * @param {Op} answerOp
 * @param {Turn} [turn] that of a commit which must apply in order
 * @returns {Promise<Extract<Message, { op: Op }>>}
 */
export function call(session, request, answerOp, turn) {
  return new Promise((resolve, reject) => {
    const id = session.newId();
    const text = encodeWithinLimit({ ...request, id });
    /** @type {number | undefined} */
    let firstSentHere;
    /** @type {Failure | undefined} */
    let lastRefusal;
    let moveAfterMs = MOVE_AFTER_MS;
    let inFlight = false;
    /** Whether an attempt that is over may have been applied. */
    let inDoubt = false;

    const timeout = setTimeout(() => {
      const { cause } = session.link.state;
      const problem = inFlight ? "the node is slow" : (cause ?? "no node has answered yet");
      const message = `no answer in ${session.timeoutMs} ms: ${problem}`;
      session.fail(operation, lastRefusal ?? { code: "unavailable", message });
    }, session.timeoutMs);

    /** @param {boolean} answered */
    function finish(answered) {
      clearTimeout(timeout);
      const held = turn?.leave(answered);
      session.start(operation.next);
      session.start(held);
    }

    /** @type {Operation} */
    const operation = {
      served: false,
      quarantine: request.op === "commit" ? undefined : new QueryQuarantine(),
      get next() {
        return turn?.after?.operation;
      },
      attempt() {
        if (turn && !turn.take()) return undefined;
        firstSentHere ??= performance.now();
        inFlight = true;
        if (!turn || !session.link.hasFeature("follows")) return [id, text];
        return [id, `{"follows":${turn.before?.seq ?? 0},${text.slice(1)}`];
      },
      receive(message) {
        if (message.op !== answerOp) return;
        session.remove(operation);
        finish(true);
        resolve(/** @type {Extract<Message, { op: Op }>} */ (message));
      },
      refused(failure) {
        inFlight = false;
        turn?.refused(failure.code === "out_of_order");
        if (failure.code === "out_of_order") return false;
        inDoubt ||= failure.code === "unknown_outcome";
        lastRefusal = failure;
        // Moving sends every call again, which would feed an overload.
        const waitedMs = performance.now() - (firstSentHere ?? 0);
        return failure.code !== "overloaded" && waitedMs >= moveAfterMs;
      },
      disconnected() {
        inDoubt ||= inFlight;
        inFlight = false;
        firstSentHere = undefined;
        turn?.disconnected();
        if (lastRefusal) moveAfterMs = LATER_MOVE_AFTER_MS;
      },
      failed(error, answered) {
        finish(answered);
        const mayApply = answered ? inDoubt && !settles(error) : inDoubt || inFlight;
        if (request.op !== "commit" || !mayApply) return reject(error);
        const commit = `the commit with writer "${request.writer}" and seq ${request.seq}`;
        // A refusal's own words may say that its attempt applied nothing, which would mislead.
        const isRefusal = answered || lastRefusal !== undefined;
        const cause = isRefusal ? `the last attempt ended with ${error.code}` : error.message;
        const message = `${commit} may or may not apply: ${cause}`;
        reject(new AbreastError({ code: "unknown_outcome", message }));
      },
    };
    turn?.join(operation);
    session.add(operation);
  });
}
