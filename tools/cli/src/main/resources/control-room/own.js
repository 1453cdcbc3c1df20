/** @import { Client, Group, GroupState, MemberResult, Row, Value } from "./abreast/index.js" */
import { byId, element } from "./dom.js";
import { table } from "./table.js";

const SHOWN_ROWS = 200;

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
    const queries = editor.value.split(/\n\s*\n/).filter((query) => query.trim());
    const members = Object.fromEntries(queries.map((query, i) => [`Query ${i + 1}`, { query }]));
    byId("problem").textContent = "";
    byId("results").replaceChildren();
    const panels = new Map(Object.keys(members).map((name) => [name, resultPanel(name)]));
    group?.close();
    onState("updating");
    group = client.watch(
      members,
      (state) => {
        for (const [name, result] of Object.entries(state.members)) panels.get(name)?.(result);
        onState(state);
      },
      ({ message }) => {
        byId("problem").textContent = message;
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

/**
 * @param {string} name
 * @returns {(result: MemberResult) => void}
 */
function resultPanel(name) {
  const panel = byId("results").appendChild(element("article"));
  const note = panel.appendChild(element("h2", `${name} `)).appendChild(element("small"));
  /** @type {((rows: readonly Row[]) => void) | undefined} */
  let show;
  return ({ columns, rows, error }) => {
    if (error) {
      note.textContent = error.message;
      show?.([]);
      return;
    }
    show ??= table(
      panel,
      (_, position) => position,
      columns.map((title, i) => ({ title, text: (/** @type {Row} */ row) => textOf(row[i]) })),
    );
    note.textContent = `${rows.length > SHOWN_ROWS ? `${SHOWN_ROWS} of ` : ""}${rows.length} rows`;
    show(rows.slice(0, SHOWN_ROWS));
  };
}

/** @param {Value | undefined} value */
function textOf(value) {
  if (typeof value !== "object") return String(value);
  return JSON.stringify(value, (_, part) => (typeof part === "bigint" ? String(part) : part));
}
