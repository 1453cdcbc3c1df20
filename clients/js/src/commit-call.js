/** @import { Occasion } from "./doubts.js" */
/** @import { Failure, Message } from "./messages.js" */
/** @import { Session } from "./session.js" */
/** @import { Commit } from "./types.js" */
/** @import { Writer } from "./writer.js" */
import { Call } from "./call.js";
import { Doubt } from "./doubts.js";
import { AbreastError } from "./error.js";
import { encode } from "./json.js";

/**
 * These come from the log, which looks up `writer` and `seq` first, so they settle every attempt.
 * `seq_reused` doesn't: the same commit gets it if its claims have changed since the first attempt.
 */
const SETTLING = ["guard_failed", "missing_vertex", "bad_value", "expired"];

/**
 * These settle only with a `revision`. Without one, they came before the log looked up the key, as
 * when a node had no room to read the commit.
 */
const SETTLING_AT_A_REVISION = ["too_large", "graph_full", "query_failed", "too_expensive"];

/** The log gives these only for a key under which nothing more can apply. */
const KEY_USED = ["expired", "seq_reused", "outcome_forgotten"];

const OTHER_SCOPE = "the client's subject or role has changed since";
const OTHER_USER = "the client's subject or role has changed since the commit was made";
const TOO_OLD = "it is so old that the cluster may have forgotten its writer";

/** Paces a caller that repeats a commit which can't be sent. */
const REPEAT_PAUSE_MS = 1000;

/** @param {AbreastError} refusal */
function settles({ code, revision }) {
  return (
    SETTLING.includes(code) || (SETTLING_AT_A_REVISION.includes(code) && revision !== undefined)
  );
}

/**
 * Whether an empty commit was refused for a key that no commit can have.
 * @param {AbreastError} refusal
 */
function showsKeyInvalid({ code, message }) {
  return (code === "bad_request" || code === "too_large") && /"(writer|seq)"/.test(message);
}

/**
 * A commit, which applies at most once. Each attempt names the cluster of the first, and has a
 * deadline that passes before that cluster can forget the writer.
 *
 * A call that repeats a commit in doubt may be unable to learn its outcome. It then uses up the key
 * before it says so, and no attempt that is still on its way can apply afterwards.
 * @extends {Call<"committed">}
 */
export class CommitCall extends Call {
  #turn;
  #key;
  /** The key's text, if the caller brought it. */
  #ownKey;
  #givenDeadline;
  /** The cluster to which another client may have sent it, if the caller says so. */
  #cluster;
  #user;
  #doubt;
  /** Whether one of this call's own attempts may have applied. */
  #leftDoubt = false;
  /** Whether `expired` could come from a cluster that has forgotten an earlier attempt. */
  #mayExpireUnseen = false;
  #wasWithheld = false;
  /**
   * While the key is being used up: why the commit's outcome can't be learned.
   * @type {string | undefined}
   */
  #forgottenBecause;

  /**
   * A commit that has no writer gets the next `seq` of the client's, and applies in its turn.
   * @param {Session} session
   * @param {Writer} writer
   * @param {Commit} commit
   */
  constructor(session, writer, { deadline, cluster, ...commit }) {
    const isWhole = typeof deadline === "bigint" || Number.isInteger(deadline);
    if (deadline !== undefined && !(isWhole && deadline >= 0)) {
      const message = '"deadline" must be a whole number of Unix milliseconds';
      throw new AbreastError({ code: "bad_request", message });
    }
    const turn = commit.writer === undefined ? writer.nextTurn() : undefined;
    const key = { writer: commit.writer ?? writer.name, seq: turn ? turn.seq : commit.seq };
    super(session, { ...commit, ...(turn && key), op: "commit" }, "committed");
    this.#turn = turn;
    this.#key = key;
    this.#ownKey = turn ? undefined : `${key.seq} ${key.writer}`;
    this.#givenDeadline = Number(deadline ?? Infinity);
    this.#cluster = cluster;
    this.#doubt = this.#ownKey ? session.doubts.join(this.#ownKey) : new Doubt();
    if (!turn && cluster) this.#doubt.isAssumed = true;
    this.#user = session.link.users.current;
    if (this.#doubt.isAssumed) this.#doubt.assumedUser ??= this.#user;
    turn?.join(this);
  }

  get next() {
    return this.#turn?.after?.operation;
  }

  /** @override */
  attempt() {
    const { link, revisionTime } = this.session;
    const doubt = this.#doubt;
    const turn = this.#turn;
    const now = {
      monotonicTime: performance.now(),
      unixTime: Date.now(),
      clusterTime: link.clusterTime,
      revisionTime,
      // A writer that the client has drawn is the same in every scope.
      writers: this.#ownKey && link.writers,
    };
    if (doubt.hasChangedScope(now, link.users.current)) this.#withholdFromOtherScope(now);
    else if (this.#user.name !== link.users.current.name) this.#withhold(OTHER_USER, "forbidden");
    else if (!this.#forgottenBecause && doubt.isOld(now)) this.#withhold(TOO_OLD);
    if (this.#wasWithheld || (turn && !turn.take())) return undefined;
    const cluster = this.#cluster ?? link.cluster;
    if (this.#forgottenBecause) {
      doubt.attemptBegan(now);
      // The log remembers that this has expired, and it takes no revision.
      const empty = { op: "commit", id: this.id, cluster, ...this.#key, deadline: 0, do: [] };
      return this.sending(encode(empty));
    }
    let fields = `"cluster":${JSON.stringify(cluster)},${this.#deadlineFields(now)}`;
    if (turn) fields += `"follows":${turn.before?.seq ?? 0},`;
    doubt.attemptBegan(now);
    return this.sending(`{${fields}${this.text.slice(1)}`);
  }

  /** @param {Occasion} now */
  #deadlineFields(now) {
    // An assumed attempt has a deadline of its own, which a correction leaves alone.
    const canCorrect = !this.#doubt.mayOwnApply && this.session.link.hasFeature("first");
    // A node of 0.9.3 can't put a wrong deadline right, so there it takes a revision's time too.
    const isTimeKnown = canCorrect || this.#doubt.mayApply || now.revisionTime > 0;
    const own = isTimeKnown ? this.#doubt.deadline(now) : Infinity;
    const given = this.#givenDeadline;
    this.#mayExpireUnseen ||= own < given || this.#doubt.isAssumed || this.#doubt.isOverdue(now);
    this.#doubt.lastDeadline = Math.max(this.#doubt.lastDeadline, Math.min(own, given));
    if (own < given) return `"deadline":${own},${canCorrect ? '"first":true,' : ""}`;
    return given === Infinity ? "" : `"deadline":${given},`;
  }

  /**
   * Nobody else can use up a user's key, so only their deadlines end that user's attempts.
   * @param {Occasion} now
   */
  #withholdFromOtherScope(now) {
    // An assumed attempt's deadline is no later than one that is chosen now.
    this.#doubt.lastDeadline ||= Math.min(this.#givenDeadline, this.#doubt.deadline(now));
    if (this.#doubt.hasExpired(now)) this.#withhold(OTHER_SCOPE);
    else this.#withhold(OTHER_SCOPE, "unknown_outcome", this.#leftDoubt ? 0 : REPEAT_PAUSE_MS);
  }

  /**
   * Fails in a task of its own, since each failure starts the next commit of the line.
   * @param {string} message
   */
  #withhold(message, code = "outcome_forgotten", delayMs = 0) {
    this.#wasWithheld = true;
    clearTimeout(this.timeout);
    this.timeout = setTimeout(() => this.session.fail(this, { code, message }), delayMs);
  }

  /**
   * @override
   * @param {boolean} mayHaveApplied
   */
  endAttempt(mayHaveApplied) {
    if (!this.inFlight) return;
    this.inFlight = false;
    this.#leftDoubt ||= mayHaveApplied;
    this.#doubt.attemptEnded(mayHaveApplied);
  }

  /**
   * @param {boolean} answered
   * @param {boolean} isSettled
   */
  #leave(answered, isSettled) {
    if (this.#ownKey) this.session.doubts.leave(this.#ownKey, this.#doubt, isSettled);
    const held = this.#turn?.leave(answered);
    this.session.start(this.next);
    this.session.start(held);
  }

  /**
   * @override
   * @param {Extract<Message, { op: "committed" }>} message
   */
  succeed(message) {
    this.endAttempt(true);
    if (this.#forgottenBecause) {
      // The key was that of an empty commit, which need not be this call's.
      this.#failInDoubt("outcome_forgotten", this.#forgottenBecause, true);
    } else {
      this.#leave(true, true);
      super.succeed(message);
    }
  }

  /**
   * @override
   * @param {Failure} failure
   */
  refused(failure) {
    this.#turn?.refused(failure.code === "out_of_order");
    return super.refused(failure);
  }

  /** @override */
  disconnected() {
    super.disconnected();
    this.#turn?.disconnected();
  }

  /**
   * @override
   * @param {AbreastError} error
   * @param {boolean} answered
   */
  failed(error, answered) {
    this.endAttempt(!answered);
    clearTimeout(this.timeout);
    if (answered && error.code === "wrong_cluster" && this.#doubt.isAssumed) {
      // A cluster that was grown, restored or recovered from that one may hold the commit.
      // It refuses every late attempt that names that one, too.
      return this.#failInDoubt("outcome_forgotten", error.message, answered);
    }
    const isKeyUsed = answered && KEY_USED.includes(error.code);
    const isKeyInvalid = answered && this.#forgottenBecause !== undefined && showsKeyInvalid(error);
    if (this.#forgottenBecause && !isKeyInvalid) {
      const code = isKeyUsed ? "outcome_forgotten" : "unknown_outcome";
      return this.#failInDoubt(code, this.#forgottenBecause, answered);
    }
    const isTooLate = this.#mayExpireUnseen && error.code === "expired";
    if (isTooLate) this.session.revisionTime = 0;
    const isSettled = isKeyInvalid || (answered && settles(error) && !isTooLate);
    if (isSettled || !this.#doubt.mayApply) {
      this.#leave(answered, isSettled);
      return super.failed(error, answered);
    }
    // A refusal's own words may say that its attempt applied nothing, which would mislead.
    const isRefusal = !this.#wasWithheld && (answered || this.lastRefusal !== undefined);
    let cause = isRefusal ? `the last attempt ended with ${error.code}` : error.message;
    // A caller that repeats a commit until its outcome is known must learn when to stop.
    const isLastWord = error.code === "outcome_forgotten" || (answered && this.#doubt.calls === 1);
    if (!isLastWord || this.#leftDoubt)
      return this.#failInDoubt("unknown_outcome", cause, answered);
    if (answered) cause += `: ${error.message}`;
    if (isKeyUsed || cause === OTHER_SCOPE) {
      return this.#failInDoubt("outcome_forgotten", cause, answered);
    }
    this.#forgottenBecause = cause;
    this.#wasWithheld = false;
    void this.begin();
  }

  /**
   * @param {"unknown_outcome" | "outcome_forgotten"} code
   * @param {string} cause
   * @param {boolean} answered
   */
  #failInDoubt(code, cause, answered) {
    this.#leave(answered, false);
    const { writer, seq } = this.#key;
    const message = `the commit with writer "${writer}" and seq ${seq} may or may not apply: ${cause}`;
    super.failed(new AbreastError({ code, message }), answered);
  }
}
