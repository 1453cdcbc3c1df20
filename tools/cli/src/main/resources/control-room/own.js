/** @import { Client, Group, GroupState } from "../page/abreast/index.js" */
import { byId } from "../page/dom.js";
import { resultPanel } from "../page/results.js";
import { pointAt, toMembers } from "../page/script.js";
import { whyStopped } from "../page/text.js";

/**
 * Watches the queries that the visitor types, as one group.
 * @param {Client} client
 * @param {(state: GroupState | string) => void} onState
 * @returns {(revision: number) => Promise<unknown> | undefined} brings the group up to a revision
 */
export function startOwnQueries(client, onState) {
  const editor = /** @type {HTMLTextAreaElement} */ (byId("queries"));
  /** @type {Group | undefined} */
  let group;

  function watch() {
    const members = toMembers(editor.value);
    byId("problem").textContent = "";
    byId("results").replaceChildren();
    const panels = new Map(
      Object.keys(members).map((name) => [name, resultPanel(byId("results"), name)]),
    );
    group?.close();
    onState("updating");
    group = client.watch(
      members,
      (state) => {
        for (const [name, result] of Object.entries(state.members)) panels.get(name)?.show(result);
        onState(state);
      },
      (failure) => {
        byId("problem").textContent = pointAt(whyStopped(failure), members);
        byId("results").replaceChildren();
        onState("stopped");
      },
    );
  }

  byId("editor").onsubmit = (event) => {
    event.preventDefault();
    watch();
  };
  editor.onkeydown = ({ key, ctrlKey, metaKey }) => {
    if (key === "Enter" && (ctrlKey || metaKey)) watch();
  };
  watch();
  return (revision) => group?.sync(revision);
}
