/** @import { MemberResult, Row, Value } from "./abreast/index.js" */
import { element } from "./dom.js";
import { table } from "./table.js";
import { count, literal, several } from "./text.js";

const SHOWN_ROWS = 200;
const SHOWN_CHARS = 2000;

/** A string like this is shown in quotes, so that the id "2" is not taken for the id 2, nor " " for "". */
const LIKE_ANOTHER_TYPE = [
  /^\s*$/,
  /^\s*(null|true|false|NaN|-?Infinity|-?\d+(\.\d+)?([eE][+-]?\d+)?)\s*$/,
  /^\s*(["[{]|\(:|point\()/,
  /^\s*([-+]?\d{4,}-\d\d-\d\d(T\S+)?|\d\d:\d\d\S*|PT?-?\d[-\d.YMWDTHS]*[YMWDHS])\s*$/,
];

/**
 * Adds a panel for one member's rows.
 * @param {HTMLElement} parent
 * @param {string} name
 */
export function resultPanel(parent, name) {
  const panel = parent.appendChild(element("article"));
  const heading = panel.appendChild(element("h2", name));
  const size = heading.appendChild(element("small"));
  const failure = panel.appendChild(element("p", "", "problem"));
  const body = panel.appendChild(element("div", "", "rows"));
  /** @type {MemberResult | undefined} */
  let shown;
  /** @type {(rows: readonly Row[]) => void} */
  let showRows = () => {};

  /** @param {MemberResult} result */
  function show(result) {
    if (result === shown) return;
    const { columns = [], rows = [], error } = result;
    // A named query gets other columns when it is defined anew.
    if (JSON.stringify(columns) !== JSON.stringify(shown?.columns)) {
      body.replaceChildren();
      showRows = table(body, (_, position) => position, columns.map(column));
    }
    shown = result;
    failure.textContent = error?.message ?? "";
    const part = rows.length > SHOWN_ROWS ? `the first ${count(SHOWN_ROWS)} of ` : "";
    size.textContent = error ? "fails on the data" : part + several(rows.length, "row");
    showRows(rows.slice(0, SHOWN_ROWS));
  }
  return { heading, body, show };
}

/**
 * @param {string} title
 * @param {number} position
 */
function column(title, position) {
  return { title, style: "value", text: (/** @type {Row} */ row) => cellText(row[position]) };
}

/** @param {Value | undefined} value */
function cellText(value) {
  const text =
    typeof value === "string" && !LIKE_ANOTHER_TYPE.some((form) => form.test(value))
      ? value
      : literal(value);
  return text.length > SHOWN_CHARS ? `${text.slice(0, SHOWN_CHARS)}…` : text;
}
