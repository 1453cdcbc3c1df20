/** @import { Client, Commit } from "../page/abreast/index.js" */
import { AbreastError } from "../page/abreast/index.js";
import { byId, flash } from "../page/dom.js";
import { count } from "../page/text.js";

/** What replaces the notice when every node is back, if it is about an outage. */
let afterOutage = "";

/** Whether the notice says that an outage is over. */
let isAllClear = false;

/** @param {string} text */
export function notify(text) {
  afterOutage = "";
  isAllClear = false;
  byId("notice").textContent = text;
  flash(byId("notice"));
}

/**
 * Says something that holds only until {@link endOutage}.
 * @param {string} text
 */
export function notifyOfOutage(text, after = "Every node is back.") {
  notify(text);
  afterOutage = after;
}

export function endOutage() {
  if (!afterOutage) return;
  notify(afterOutage);
  isAllClear = true;
}

/**
 * Takes back the news that the last outage is over, or tells of one that another visitor has caused.
 * @param {boolean} hasJustDied whether a node has
 */
export function beginOutage(hasJustDied) {
  if (isAllClear || (hasJustDied && !afterOutage)) notifyOfOutage("A node is away.");
}

/**
 * Makes a commit, and says in plain words what came of it.
 * @param {Client} client
 * @param {Commit} commit
 * @param {string} done what it does, such as "Ashford closed"
 * @param {(refusal: AbreastError) => string | undefined | Promise<string>} [explain] why a guard
 *   is false
 */
export async function act(client, commit, done, explain) {
  notify("Waiting for the cluster…");
  try {
    const { revision } = await client.commit(commit);
    notify(`${done} at revision ${count(revision)}.`);
  } catch (error) {
    if (!(error instanceof AbreastError)) throw error;
    if (error.code === "unknown_outcome" || error.code === "outcome_forgotten") {
      notifyOfOutage(
        "No answer came in time. The panels will show whether the change was made.",
        "The cluster answers again, and the panels show whether the change was made.",
      );
    } else if (error.code === "guard_failed") {
      notify(`Refused: ${await explain?.(error)}.`);
    } else {
      const cause = error.code === "unavailable" ? "the cluster was out of reach" : error.message;
      notify(`Nothing was changed: ${cause}.`);
    }
  }
}
