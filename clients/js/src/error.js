/** @import { Failure } from "./messages.js" */

/** An expected failure, with one of the protocol's stable codes. */
export class AbreastError extends Error {
  /** @param {Failure} failure */
  constructor({ code, message, index, revision }) {
    super(message);
    this.name = "AbreastError";
    /** Such as `guard_failed` or `bad_query`. */
    this.code = code;
    /** The failing guard or change, from 0. */
    this.index = index;
    /** The revision whose data refused the commit. */
    this.revision = revision;
    /**
     * The member that has changed, if an `unchanged` guard refused the commit.
     * @type {string | undefined}
     */
    this.member = undefined;
  }
}

/** A node sent something that cannot follow what came before. The client leaves that node. */
export class ProtocolViolation extends Error {}

/**
 * Whether the same request may succeed later, here or on another node.
 * @param {Failure} failure
 */
export function isTransient({ code }) {
  return ["overloaded", "unavailable", "behind", "unknown_outcome", "out_of_order"].includes(code);
}

/**
 * Throws outside the client's own call stack, where it can't break the client's state.
 * @param {unknown} error
 */
export function report(error) {
  queueMicrotask(() => {
    throw error;
  });
}

/**
 * Calls the caller's code, whose faults must not break the client's state.
 * @template T
 * @param {(event: T) => void} listener
 * @param {T} event
 */
export function tell(listener, event) {
  try {
    listener(event);
  } catch (error) {
    report(error);
  }
}

/**
 * Refuses an option that would be ignored, such as a misspelt one.
 * @param {string} call
 * @param {object} others the options that are left once the known ones have been taken
 */
export function refuseOthers(call, others) {
  const [name] = Object.keys(others);
  if (name === undefined) return;
  throw new AbreastError({ code: "bad_request", message: `${call} has no option "${name}"` });
}
