/** @import { Client, Group, GroupState } from "../page/abreast/index.js" */
/** @import { Load, Truck } from "./loads.js" */
import { records } from "../page/abreast/index.js";
import { byId } from "../page/dom.js";
import { table } from "../page/table.js";
import { count, whyStopped } from "../page/text.js";
import { driversPanel } from "./drivers.js";
import { loadName, loadsPanel, TRUCK_PALLETS } from "./loads.js";
import { networkPanels } from "./network.js";
import { notify } from "./notice.js";
import { deskGroup } from "./queries.js";

/**
 * @typedef {object} Desk
 * @property {Load[]} loads
 * @property {Truck[]} trucks
 * @property {{ id: number, plate: string, minutes: number }[]} late
 * @property {{ id: number, name: string, pallets: number, over: number }[]} full
 * @property {import("./drivers.js").Driver[]} drivers
 * @property {import("./network.js").Route[]} routes
 * @property {import("./map.js").Depot[]} depots
 */

const DESKS = 12;
const LAST_DESK = "abreast.desk";

/** @type {<Item extends { id: number }>(item: Item) => number} */
const idOf = ({ id }) => id;

/**
 * Watches one dispatcher's desk, and lets the visitor act on it.
 * @param {Client} client
 * @param {(state: GroupState | string) => void} onState
 * @returns {(revision: number) => Promise<unknown> | undefined} brings the group up to a revision
 */
export function startRoom(client, onState) {
  const desks = /** @type {HTMLSelectElement} */ (byId("desk"));
  const loads = loadsPanel(client);
  const network = networkPanels(client);
  const showDrivers = driversPanel(client, () => Number(desks.value));
  const showTables = tables();
  /** @type {Group | undefined} */
  let group;
  let frame = 0;
  let pushes = 0;
  let disagreements = 0;

  /**
   * A slow device checks every state but skips drawing some, or it would fall ever further behind.
   * @param {GroupState} state
   */
  function showSoon(state) {
    const failure = Object.values(state.members).find(({ error }) => error)?.error;
    if (failure) return stop(failure);
    const members = Object.entries(state.members).map(([name, rows]) => [name, records(rows)]);
    const desk = /** @type {Desk} */ (Object.fromEntries(members));
    pushes++;
    if (!agree(desk)) disagreements++;
    cancelAnimationFrame(frame);
    frame = requestAnimationFrame(() => show(state, desk));
  }

  /**
   * @param {GroupState} state
   * @param {Desk} desk
   */
  function show(state, desk) {
    loads.show(desk.loads, desk.trucks);
    network.show(desk.depots, desk.routes, new Set(desk.full.map(idOf)));
    showDrivers(desk.drivers);
    showTables(desk);
    byId("room").ariaBusy = "false";
    byId("torn").textContent = `${disagreements} of ${count(pushes)}`;
    onState(state);
  }

  /** @param {{ code: string, message: string }} failure */
  function stop(failure) {
    cancelAnimationFrame(frame);
    notify(`The panels have stopped: ${whyStopped(failure)}`);
    onState("stopped");
  }

  function watch() {
    group?.close();
    cancelAnimationFrame(frame);
    // The last desk's rows are hidden until this one's come, however long the cluster takes.
    byId("room").ariaBusy = "true";
    loads.clear();
    network.clear();
    onState("updating");
    group = client.watch(deskGroup(Number(desks.value)), showSoon, stop);
  }

  desks.append(...Array.from({ length: DESKS }, (_, id) => new Option(`${id + 1}`, `${id}`)));
  desks.selectedIndex = Number(sessionStorage.getItem(LAST_DESK));
  desks.onchange = () => {
    sessionStorage.setItem(LAST_DESK, desks.value);
    watch();
  };
  watch();
  return (revision) => group?.sync(revision);
}

/**
 * Whether two separate queries put every load on the same truck.
 * @param {Desk} desk
 */
function agree({ loads, trucks }) {
  const carrier = new Map(trucks.flatMap((truck) => truck.loads.map((id) => [id, truck.id])));
  return loads.every((load) => carrier.get(load.id) === load.truck);
}

/**
 * The panels that only show.
 * @returns {(desk: Desk) => void}
 */
function tables() {
  /** @type {(rows: Desk["trucks"]) => void} */
  const showTrucks = table(byId("trucks"), idOf, [
    { title: "Truck", text: ({ plate }) => plate, style: "code" },
    { title: "Carrying", text: (t) => t.loads.map(loadName).join(" ") || "–", style: "code wraps" },
    {
      title: "Pallets",
      text: (t) => `${t.pallets}`,
      style: "bar",
      fill: (t) => t.pallets / TRUCK_PALLETS,
    },
  ]);
  /** @type {(rows: Desk["late"]) => void} */
  const showLate = table(byId("late"), idOf, [
    { title: "Load", text: ({ id }) => loadName(id), style: "code" },
    { title: "Truck", text: ({ plate }) => plate, style: "code wide" },
    {
      title: "Minutes",
      text: (l) => `${l.minutes}`,
      style: "bar red",
      fill: (l) => l.minutes / 120,
    },
  ]);
  /** @type {(rows: Desk["full"]) => void} */
  const showFull = table(byId("full"), idOf, [
    { title: "Depot", text: ({ name }) => name, style: "wide" },
    { title: "Pallets due", text: ({ pallets }) => `${pallets}`, style: "number" },
    {
      title: "Over by",
      text: ({ over }) => `${over}`,
      style: "bar amber",
      fill: (d) => d.over / 150,
    },
  ]);
  return (desk) => {
    showTrucks(desk.trucks);
    showLate(desk.late);
    showFull(desk.full);
  };
}
