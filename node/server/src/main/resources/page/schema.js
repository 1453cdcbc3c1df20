/** @import { Api } from "./api.js" */
import { byId, element, keyedList } from "./dom.js";
import { count, quoted, sentence } from "./text.js";

/** @typedef {{ name: string, count: number, properties: string[] }} Named */
/** @typedef {Named & { other_labels: string[], sampled: boolean }} Label */
/** @typedef {Named & { ends: { from: string, to: string }[] }} Type */
/** @typedef {{ labels: Label[], types: Type[], properties: string[], truncated: boolean }} Schema */
/** @typedef {Named & { title: string, detail: string, query: string }} Entry */

const MOST_COLUMNS = 8;
const MOST_ENDS = 4;

/**
 * Lists the graph's labels, types and properties, and returns the function that loads them and
 * says whether it could.
 * @param {Api} api
 * @param {(query: string) => void} watch
 */
export function startSchema(api, watch) {
  const filter = /** @type {HTMLInputElement} */ (byId("filter"));
  const showLabels = section("Labels", watch);
  const showTypes = section("Edge types", watch);
  const note = byId("names").appendChild(element("p", "", "note"));
  /** @type {Schema | undefined} */
  let schema;

  function show() {
    if (!schema) return;
    const wanted = filter.value.trim().toLowerCase();
    /** @param {Entry} entry */
    const matches = ({ name, detail, properties }) =>
      [name, detail, ...properties].some((text) => text.toLowerCase().includes(wanted));
    const labels = schema.labels.map(labelEntry).filter(matches);
    const types = schema.types.map(typeEntry).filter(matches);
    showLabels(labels);
    showTypes(types);
    const caveat = footnote(schema, wanted);
    const noMatch = caveat ? `No listed name matches. ${caveat}` : "No label or type matches.";
    const hasNone = wanted ? noMatch : "The graph is empty.";
    note.textContent = labels.length + types.length > 0 ? caveat : hasNone;
  }

  filter.oninput = show;
  return async () => {
    try {
      schema = await api.ask("v1/schema");
      show();
      return true;
    } catch (failure) {
      note.textContent = sentence(failure);
      return false;
    }
  };
}

/**
 * What the lists may lack.
 * @param {Schema} schema
 * @param {string} wanted the filter, in lower case
 */
function footnote({ labels, types, properties, truncated }, wanted) {
  if (truncated) return "The graph has more names than are listed.";
  if (!labels.some(({ sampled }) => sampled)) return "";
  const seen = new Set([...labels, ...types].flatMap((entry) => entry.properties));
  const unseen = properties.filter(
    (name) => !seen.has(name) && name.toLowerCase().includes(wanted),
  );
  const others = unseen.length > 0 ? ` Rare, or no longer in use: ${unseen.join(", ")}.` : "";
  return `Large labels are sampled, so a rare property, edge or further label may not be listed.${others}`;
}

/**
 * @param {Label} label
 * @returns {Entry}
 */
function labelEntry(label) {
  const properties = ["id", ...label.properties];
  const columns = properties.slice(0, MOST_COLUMNS).map((name) => `n.${quoted(name)}`);
  const others = label.other_labels.map((name) => `:${name}`).join(" ");
  const note =
    properties.length > MOST_COLUMNS
      ? `// The first ${MOST_COLUMNS} of ${properties.length} properties. RETURN n shows all.\n`
      : "";
  return {
    ...label,
    properties,
    title: `:${label.name}`,
    detail: others && `some are also ${others}`,
    query: `${note}MATCH (n:${quoted(label.name)})\nRETURN ${columns.join(", ")} LIMIT 25`,
  };
}

/**
 * @param {Type} type
 * @returns {Entry}
 */
function typeEntry(type) {
  const ends = type.ends.slice(0, MOST_ENDS).map(({ from, to }) => `${from} → ${to}`);
  return {
    ...type,
    title: `:${type.name}`,
    detail: ends.join(", ") + (type.ends.length > MOST_ENDS ? ", …" : ""),
    query: `MATCH ()-[r:${quoted(type.name)}]->() RETURN r LIMIT 25`,
  };
}

/**
 * @param {string} title
 * @param {(query: string) => void} watch
 * @returns {(entries: Entry[]) => void}
 */
function section(title, watch) {
  const box = byId("names").appendChild(element("section"));
  box.append(element("h3", title));
  return keyedList(
    box.appendChild(element("ul")),
    (/** @type {Entry} */ { name }) => name,
    () => {
      const item = element("li");
      const pick = item.appendChild(element("button"));
      const name = pick.appendChild(element("b"));
      const size = pick.appendChild(element("span"));
      const detail = item.appendChild(element("small"));
      const showProperties = keyedList(
        item.appendChild(element("div", "", "chips")),
        (/** @type {string} */ property) => property,
        () => {
          const chip = element("code");
          return [chip, (property) => chip.replaceChildren(property)];
        },
      );
      return [
        item,
        (entry) => {
          Object.assign(pick, { title: `Watch ${entry.query}`, onclick: () => watch(entry.query) });
          name.textContent = entry.title;
          size.textContent = count(entry.count);
          detail.textContent = entry.detail;
          showProperties(entry.properties);
        },
      ];
    },
  );
}
