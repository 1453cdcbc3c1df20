/** @import { Operation } from "./messages.js" */
/** @import { Session } from "./session.js" */
/** @import { ErrorListener, Revision } from "./types.js" */
import { ProtocolViolation, report } from "./error.js";
import { encode } from "./json.js";
import { CLOSED } from "./session.js";

/**
 * Hands on every revision later than `after`, and returns the function that stops it.
 * @param {Session} session
 * @param {number} after
 * @param {(revision: Revision) => void} onRevision
 * @param {ErrorListener} onError
 */
export function followChanges(session, after, onRevision, onError) {
  let last = after;
  let served = false;
  let closing = false;

  function close() {
    closing = true;
    session.tell(operation, { op: "unsubscribe" });
    session.fail(operation, CLOSED);
  }

  /** @type {Operation} */
  const operation = {
    get served() {
      return served;
    },
    attempt() {
      const id = session.newId();
      return [id, encode({ op: "changes", id, after: last })];
    },
    receive(message) {
      served = true;
      session.link.confirmWorking();
      for (const next of "revisions" in message ? message.revisions : []) {
        if (closing) return;
        if (next.revision !== last + 1) {
          throw new ProtocolViolation(`the change feed went from ${last} to ${next.revision}`);
        }
        last++;
        try {
          onRevision(next);
        } catch (error) {
          // Going on would lose a revision that the consumer has not dealt with.
          close();
          report(error);
        }
      }
    },
    overhear() {},
    refused() {
      served = false;
      return true;
    },
    disconnected() {
      served = false;
    },
    failed(error) {
      if (!closing && !session.closed) queueMicrotask(() => onError(error));
    },
  };
  session.add(operation);
  return close;
}
