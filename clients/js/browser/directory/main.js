// A search box over a list of pages. It notes each frame in which that list is not the start of
// what another component gets, which finds the same people with no search and no pages.
import { createElement as h, StrictMode, useState } from "react";
import { createRoot } from "react-dom/client";
import { connect } from "../../src/index.js";
import { GroupProvider, usePages, useQuery } from "../../src/react.js";

const client = connect(new URLSearchParams(location.search).get("node"));

const PAGE = `MATCH (p:Person) WHERE search(p.name, $typed)
  AND ($after IS NULL OR sortsAfter($after, [p.score, p.id]))
  AND ($until IS NULL OR NOT sortsAfter($until, [p.score, p.id]))
  RETURN p.id AS id, p.score AS score ORDER BY score DESC, id DESC LIMIT $limit`;
const WHOLE = `MATCH (p:Person) WHERE all(word IN split($typed, ' ') WHERE p.plain CONTAINS ' ' + word)
  RETURN p.id AS id, p.score AS score ORDER BY score DESC, id DESC`;

const list = (id, { rows = [], revision, live }) =>
  h(
    "ol",
    { id, title: revision, "aria-busy": !live },
    rows.map((row) => h("li", { key: row.id }, `${row.id} has ${row.score}.`)),
  );

function Paged({ typed }) {
  const pages = usePages(PAGE, { typed }, { by: ["score", "id"], size: 10 });
  if (pages.error) throw pages.error;
  return h(
    "div",
    null,
    list("paged", pages),
    pages.hasMore && h("button", { type: "button", onClick: pages.loadMore }, "More"),
  );
}

function Whole({ typed }) {
  return list("whole", useQuery(WHOLE, { typed }));
}

function Directory() {
  const [typed, setTyped] = useState("");
  const box = h("input", { value: typed, onChange: ({ target }) => setTyped(target.value) });
  return h("div", null, box, h(Paged, { typed }), h(Whole, { typed }));
}

const root = document.getElementById("root");
const seen = { frames: 0, faults: [] };
new MutationObserver(() => {
  const [paged, whole] = root.querySelectorAll("ol[aria-busy=false]");
  if (!whole) return;
  seen.frames++;
  const hasMore = root.querySelector("button") !== null;
  const isRight =
    paged.title === whole.title &&
    whole.textContent.startsWith(paged.textContent) &&
    hasMore === whole.children.length > paged.children.length;
  if (!isRight) seen.faults.push([paged.title, paged.textContent, whole.title, whole.textContent]);
}).observe(root, { subtree: true, childList: true, attributes: true, characterData: true });
globalThis.seen = seen;

createRoot(root).render(h(StrictMode, null, h(GroupProvider, { client }, h(Directory))));
