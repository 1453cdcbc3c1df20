/** @import { Api } from "./api.js" */
/** @import { Column } from "./table.js" */
import { byId } from "./dom.js";
import { onOneLine, stringifyExactly } from "./script.js";
import { table } from "./table.js";
import { count, sentence } from "./text.js";

/**
 * @typedef {object} Cost
 * @property {string} query
 * @property {Record<string, unknown>} params
 * @property {boolean} part
 * @property {number} views
 * @property {number} groups
 * @property {number} work
 * @property {number} cpu_ms
 * @property {number} advances
 * @property {number} wasted_advances
 * @property {number} memory_bytes
 */

const SHOWN = 25;

/**
 * Ranks shapes and views, and returns the function that loads them. Ranking takes the node a pass
 * over all its views, so it is done only on request.
 * @param {Api} api
 * @param {(query: string, params: Record<string, unknown>) => void} watch
 */
export function startCosts(api, watch) {
  let mostWork = 1;

  /**
   * @param {string} title
   * @param {(cost: Cost) => string} text
   * @returns {Column<Cost>}
   */
  const figure = (title, text) => ({ title, text, style: "number" });

  /**
   * @param {string} id
   * @param {Column<Cost>} detail
   */
  function ranking(id, detail) {
    const show = table(byId(id), (_, position) => position, [
      { title: "Work", text: (c) => count(c.work), style: "bar", fill: (c) => c.work / mostWork },
      { title: "Query", text: describe, style: "query" },
      detail,
      figure("CPU", (c) => `${count(c.cpu_ms)} ms`),
      figure("Groups", (c) => count(c.groups)),
      figure("Advances", (c) => count(c.advances)),
      figure("Wasted", (c) => `${Math.round((100 * c.wasted_advances) / (c.advances || 1))}%`),
      figure("Memory", (c) => `${count(Math.ceil(c.memory_bytes / 1024))} KiB`),
      { title: "", text: () => "Watch", onClick: (c) => watch(c.query, ownParams(c)) },
    ]);
    return (/** @type {Cost[]} */ costs) => {
      mostWork = costs[0]?.work || 1;
      byId(id).hidden = costs.length === 0;
      show(costs.slice(0, SHOWN));
    };
  }

  const showShapes = ranking(
    "shapes",
    figure("Views", (c) => count(c.views)),
  );
  const showViews = ranking("views", {
    title: "Parameters",
    text: (c) => stringifyExactly(c.params),
    style: "value",
  });

  async function load() {
    try {
      /** @type {{ shapes: Cost[], views: Cost[] }} */
      const { shapes, views } = await api.ask("v1/views");
      showShapes(shapes);
      showViews(views);
      byId("costs-note").textContent = views.length > 0 ? "" : "Nobody watches a query here.";
    } catch (failure) {
      byId("costs-note").textContent = sentence(failure);
    }
  }
  byId("refresh").onclick = load;
  return load;
}

/** @param {Cost} cost */
const describe = ({ part, query }) => (part ? "a shared part of " : "") + onOneLine(query);

/**
 * A view's parameters, without the claims that only a token can give.
 * @param {Cost} cost
 */
function ownParams({ params }) {
  const own = Object.entries(params).filter(([name]) => !/^auth($|\.)/.test(name));
  return Object.fromEntries(own);
}
