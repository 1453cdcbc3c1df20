/** @import { Failure, Message, Operation } from "./messages.js" */
/** @import { Session } from "./session.js" */
/** @import { Turn } from "./writer.js" */
import { Doubt } from "./doubts.js";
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
 * @param {{ op: string, writer?: string, seq?: number, deadline?: number }} request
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
    /** Whether one of this call's own attempts may have applied. */
    let leftDoubt = false;
    let wasWithheld = false;
    /** Whether an attempt got a deadline from the client, whose end says nothing of earlier ones. */
    let wasGivenDeadline = false;
    const takesDeadline = request.deadline === undefined;
    const isCommit = request.op === "commit";
    const ownKey = isCommit && !turn ? `${request.seq} ${request.writer}` : undefined;
    const doubt = ownKey ? session.doubts.join(ownKey) : new Doubt();

    let timeout = setTimeout(() => {
      const { cause } = session.link.state;
      const problem = inFlight ? "the node is slow" : (cause ?? "no node has answered yet");
      const message = `no answer in ${session.timeoutMs} ms: ${problem}`;
      session.fail(operation, lastRefusal ?? { code: "unavailable", message });
    }, session.timeoutMs);

    /**
     * Fails in a task of its own, since each failure starts the next commit of the line.
     * @param {string} message
     */
    function withhold(message) {
      wasWithheld = true;
      clearTimeout(timeout);
      timeout = setTimeout(() => session.fail(operation, { code: "outcome_forgotten", message }));
    }

    /** @param {boolean} mayHaveApplied */
    function endAttempt(mayHaveApplied) {
      if (inFlight) doubt.attemptEnded(mayHaveApplied);
      leftDoubt ||= inFlight && mayHaveApplied;
      inFlight = false;
    }

    /**
     * @param {boolean} answered
     * @param {boolean} isSettled
     */
    function finish(answered, isSettled) {
      clearTimeout(timeout);
      if (ownKey) session.doubts.leave(ownKey, doubt, isSettled);
      const held = turn?.leave(answered);
      session.start(operation.next);
      session.start(held);
    }

    /** @type {Operation} */
    const operation = {
      served: false,
      quarantine: isCommit ? undefined : new QueryQuarantine(),
      get next() {
        return turn?.after?.operation;
      },
      attempt() {
        const now = {
          monotonicTime: performance.now(),
          unixTime: Date.now(),
          clusterTime: session.link.clusterTime,
          revisionTime: session.revisionTime,
          // A writer that the client has drawn is the same in every scope.
          writers: ownKey && session.link.writers,
        };
        const obstacle = isCommit && doubt.obstacle(now, takesDeadline);
        if (obstacle) withhold(obstacle);
        if (wasWithheld || (turn && !turn.take())) return undefined;
        const deadline = isCommit ? doubt.deadline(now) : undefined;
        wasGivenDeadline ||= deadline !== undefined;
        doubt.attemptBegan(now);
        firstSentHere ??= performance.now();
        inFlight = true;
        let fields = deadline === undefined ? "" : `"deadline":${deadline},`;
        if (turn && session.link.hasFeature("follows")) {
          fields += `"follows":${turn.before?.seq ?? 0},`;
        }
        return [id, fields ? `{${fields}${text.slice(1)}` : text];
      },
      receive(message) {
        if (message.op !== answerOp) return;
        session.remove(operation);
        endAttempt(true);
        finish(true, true);
        resolve(/** @type {Extract<Message, { op: Op }>} */ (message));
      },
      refused(failure) {
        endAttempt(failure.code === "unknown_outcome");
        turn?.refused(failure.code === "out_of_order");
        if (failure.code === "out_of_order") return false;
        lastRefusal = failure;
        // Moving sends every call again, which would feed an overload.
        const waitedMs = performance.now() - (firstSentHere ?? 0);
        return failure.code !== "overloaded" && waitedMs >= moveAfterMs;
      },
      disconnected() {
        endAttempt(true);
        firstSentHere = undefined;
        turn?.disconnected();
        if (lastRefusal) moveAfterMs = LATER_MOVE_AFTER_MS;
      },
      failed(error, answered) {
        const isTooLate = wasGivenDeadline && error.code === "expired";
        const isSettled = answered && settles(error) && !isTooLate;
        endAttempt(!answered);
        finish(answered, isSettled);
        if (!isCommit || isSettled || !doubt.mayApply) return reject(error);
        const commit = `the commit with writer "${request.writer}" and seq ${request.seq}`;
        // A refusal's own words may say that its attempt applied nothing, which would mislead.
        const isRefusal = !wasWithheld && (answered || lastRefusal !== undefined);
        let cause = isRefusal ? `the last attempt ended with ${error.code}` : error.message;
        // A caller that repeats a commit until its outcome is known must learn when to stop.
        const isLastWord = error.code === "outcome_forgotten" || (answered && doubt.calls === 0);
        const isFinal = isLastWord && !leftDoubt;
        if (isFinal && answered) cause += `: ${error.message}`;
        const code = isFinal ? "outcome_forgotten" : "unknown_outcome";
        reject(new AbreastError({ code, message: `${commit} may or may not apply: ${cause}` }));
      },
    };
    turn?.join(operation);
    session.add(operation);
  });
}
