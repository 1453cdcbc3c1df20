/** @import { Client, PagesState } from "../page/abreast/index.js" */
import { byId } from "../page/dom.js";
import { table } from "../page/table.js";
import { count, whyStopped } from "../page/text.js";

const TRUCKS = `MATCH (t:Truck)
  WHERE (search(t.plate, $typed) OR search(t.model, $typed))
    AND ($after IS NULL OR sortsAfter([t.plate, t.id], $after))
    AND ($until IS NULL OR NOT sortsAfter([t.plate, t.id], $until))
  RETURN t.id AS id, t.plate AS plate, t.model AS model, toInteger(t.speed) AS speed,
    COUNT { (t)<-[:ON]-() } AS loads
  ORDER BY plate, id LIMIT $limit`;

/**
 * Lists the trucks that match what the visitor types, a page at a time.
 * @param {Client} client
 * @param {(state: PagesState | string) => void} onState
 */
export function startSearch(client, onState) {
  const box = /** @type {HTMLInputElement} */ (byId("typed"));
  /** @type {(rows: PagesState["rows"]) => void} */
  const showRows = table(byId("found"), ({ id }) => id, [
    { title: "Truck", text: ({ plate }) => `${plate}`, style: "code" },
    { title: "Model", text: ({ model }) => `${model ?? "–"}`, style: "wide" },
    { title: "km/h", text: ({ speed }) => `${speed ?? "–"}`, style: "number" },
    { title: "Loads", text: ({ loads }) => `${loads}`, style: "number" },
  ]);
  /** @type {ReturnType<Client["watchPages"]> | undefined} */
  let list;

  /** @param {PagesState} state */
  function show(state) {
    showRows(state.rows);
    byId("shown").textContent =
      `${state.hasMore ? "the first " : ""}${count(state.rows.length)} found`;
    byId("more").toggleAttribute("disabled", !state.hasMore);
    onState(state);
  }

  function watch() {
    list?.close();
    showRows([]);
    byId("shown").textContent = "searching";
    byId("more").toggleAttribute("disabled", true);
    const member = { query: TRUCKS, params: { typed: box.value } };
    list = client.watchPages(member, { by: ["plate", "id"], size: 12 }, show, (failure) => {
      showRows([]);
      byId("shown").textContent = whyStopped(failure);
      onState("stopped");
    });
  }

  box.oninput = watch;
  byId("more").onclick = () => list?.loadMore();
  watch();
}
