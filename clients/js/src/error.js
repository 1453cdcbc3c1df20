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
  }
}

/** A node sent something that cannot follow what came before. The client leaves that node. */
export class ProtocolViolation extends Error {}

/**
 * Whether the same request may succeed later, here or on another node.
 * @param {Failure} failure
 */
export function isTransient({ code }) {
  return ["overloaded", "unavailable", "behind", "unknown_outcome"].includes(code);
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
