// A page of separate components, which come and go. It notes each frame in which they disagree.
import {
  Activity,
  createElement as h,
  memo,
  StrictMode,
  startTransition,
  useEffect,
  useState,
} from "react";
import { createRoot } from "react-dom/client";
import { connect } from "../../src/index.js";
import { GroupProvider, useQuery } from "../../src/react.js";

const client = connect(new URLSearchParams(location.search).get("node"));

function Panel({ kind, query, params }) {
  const { rows, revision, error } = useQuery(query, params);
  return h("p", { className: kind, "data-revision": revision }, error?.code ?? rows?.[0]?.n);
}

/** Nothing but the group renders it again. */
const Tab = memo(() =>
  h(Panel, { kind: "total", query: "MATCH (t:Total) RETURN t.n AS n LIMIT 1" }),
);

function Page() {
  const [turn, setTurn] = useState(0);
  useEffect(() => {
    const timer = setInterval(() => startTransition(() => setTurn((n) => n + 1)), 100);
    return () => clearInterval(timer);
  }, []);
  const query = "MATCH (b:Bin {id: $id}) RETURN b.n AS n";
  const bins = Array.from({ length: 100 }, (_, id) => id).filter((id) => (id + turn) % 20 > 1);
  const moving = { query: "MATCH (t:Total) WHERE $turn >= 0 RETURN t.n AS n LIMIT $most" };
  return [
    h(Panel, { key: "sum", kind: "total", query: "MATCH (b:Bin) RETURN sum(b.n) AS n" }),
    h(Panel, { key: "moving", kind: "total", ...moving, params: { turn, most: 1 } }),
    h(Activity, { key: "tab", mode: turn % 6 > 2 ? "hidden" : "visible" }, h(Tab)),
    turn % 10 > 3 && h(Panel, { key: "bad", kind: "bad", query: "MATCH (" }),
    bins.map((id) => h(Panel, { key: id, kind: "bin", query, params: { id } })),
  ];
}

const root = document.getElementById("root");
const seen = { revisions: 0, mostPanels: 0, refusals: 0, faults: [] };
let lastRevision;
new MutationObserver(() => {
  const panels = [...root.querySelectorAll("[data-revision]")].filter((p) => !p.style.display);
  const revisions = new Set(panels.map((panel) => panel.dataset.revision));
  const totals = new Set(panels.filter((p) => p.className === "total").map((p) => p.textContent));
  if (revisions.size > 1 || totals.size > 1) seen.faults.push([[...revisions], [...totals]]);
  const [revision] = revisions;
  seen.revisions += revision !== lastRevision;
  lastRevision = revision;
  seen.mostPanels = Math.max(seen.mostPanels, panels.length);
  seen.refusals += root.querySelector(".bad")?.textContent === "bad_query";
}).observe(root, { subtree: true, childList: true, attributes: true, characterData: true });
globalThis.seen = seen;

createRoot(root).render(h(StrictMode, null, h(GroupProvider, { client }, h(Page))));
