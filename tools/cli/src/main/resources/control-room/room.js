/** @import { Client, Commit, GroupState } from "../page/abreast/index.js" */
/** @import { Depot, Reroute } from "./map.js" */
import { AbreastError, records } from "../page/abreast/index.js";
import { byId, element } from "../page/dom.js";
import { table } from "../page/table.js";
import { networkMap } from "./map.js";
import { notify } from "./notice.js";
import { deskGroup } from "./queries.js";

/** @typedef {{ id: number, depot: string, pallets: number, truck: number, plate: string }} Load */
/** @typedef {{ id: number, plate: string, loads: number[], pallets: number }} Truck */
/**
 * @typedef {object} Desk
 * @property {Load[]} loads
 * @property {Truck[]} trucks
 * @property {{ id: number, plate: string, minutes: number }[]} late
 * @property {{ id: number, name: string, pallets: number, over: number }[]} full
 * @property {(Reroute & { via: string, dest: string, minutes: number })[]} reroutes
 * @property {{ stops: number[], names: string[], minutes: number }[]} route
 * @property {Depot[]} depots
 */

const DESKS = 12;

/** @type {<Item extends { id: number }>(item: Item) => number} */
const idOf = ({ id }) => id;

/** @param {number} id */
const loadName = (id) => `L${id}`;

/**
 * Watches one dispatcher's desk, and lets the visitor act on it.
 * @param {Client} client
 * @param {(state: GroupState | string) => void} onState
 * @returns {(revision: number) => Promise<unknown> | undefined} brings the group up to a revision
 */
export function startRoom(client, onState) {
  /** @type {Truck[]} */
  let trucks = [];
  let pushes = 0;
  let disagreements = 0;

  /**
   * @param {Commit} commit
   * @param {string} done
   */
  async function act(commit, done) {
    try {
      const { revision } = await client.commit(commit);
      notify(`${done} at revision ${revision.toLocaleString("en")}.`);
    } catch (error) {
      notify(describeFailure(error));
    }
  }

  /** @param {Depot} depot */
  function toggle({ id, name, open }) {
    void act(
      { do: [{ put: ["Depot", id], set: { open: !open } }] },
      `${name} ${open ? "closed" : "opened"}`,
    );
  }

  /** @param {Load} load */
  function reassign(load) {
    const vertex = /** @type {const} */ (["Load", load.id]);
    const choices = trucks.map((truck) => {
      const choice = element("button", `${truck.plate} · ${truck.pallets} pallets`);
      choice.disabled = truck.id === load.truck;
      choice.onclick = () =>
        act(
          {
            // If someone else has moved the load meanwhile, the guard refuses this.
            if: [{ exists: [vertex, "ON", ["Truck", load.truck]] }],
            do: [{ unlink: [vertex, "ON", null] }, { link: [vertex, "ON", ["Truck", truck.id]] }],
          },
          `${loadName(load.id)} moved to ${truck.plate}`,
        );
      return choice;
    });
    byId("reassign-title").textContent = `Move ${loadName(load.id)} from ${load.plate} to`;
    byId("choices").replaceChildren(...choices);
    /** @type {HTMLDialogElement} */ (byId("reassign")).showModal();
  }

  const showDesk = panels(reassign, toggle);
  const group = client.watch(
    deskGroup(0),
    (state) => {
      // The whole desk stands still, so that no row moves away from under a click.
      if (document.querySelector("#loads button:hover") && matchMedia("(hover: hover)").matches) {
        onState("held");
        return;
      }
      const members = Object.entries(state.members).map(([name, rows]) => [name, records(rows)]);
      const desk = /** @type {Desk} */ (Object.fromEntries(members));
      trucks = desk.trucks;
      showDesk(desk);
      pushes++;
      if (!agree(desk)) disagreements++;
      byId("torn").textContent = `${disagreements} of ${pushes.toLocaleString("en")} updates`;
      onState(state);
    },
    ({ message }) => {
      notify(message);
      onState("stopped");
    },
  );

  const desks = /** @type {HTMLSelectElement} */ (byId("desk"));
  desks.append(...Array.from({ length: DESKS }, (_, id) => new Option(`${id + 1}`, `${id}`)));
  desks.onchange = async () => {
    const desk = desks.value;
    byId("room").ariaBusy = "true";
    await group.modify({ set: deskGroup(Number(desk)) });
    if (desk === desks.value) byId("room").ariaBusy = "false";
  };
  return (revision) => group.sync(revision);
}

/** @param {unknown} error */
function describeFailure(error) {
  const code = error instanceof AbreastError ? error.code : null;
  if (code === "guard_failed") return "Nothing was changed: someone else has just moved that load.";
  if (code === "unknown_outcome" || code === "outcome_forgotten") {
    return "No answer came in time. The panels will show whether the change was made.";
  }
  return `Nothing was changed: ${error instanceof Error ? error.message : error}`;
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
 * @param {(load: Load) => void} reassign
 * @param {(depot: Depot) => void} toggle
 * @returns {(desk: Desk) => void}
 */
function panels(reassign, toggle) {
  /** @type {(rows: Desk["loads"]) => void} */
  const showLoads = table(byId("loads"), idOf, [
    { title: "Load", text: ({ id }) => loadName(id), style: "code" },
    { title: "Bound for", text: ({ depot }) => depot, style: "wide" },
    { title: "Pallets", text: ({ pallets }) => `${pallets}`, style: "number" },
    { title: "Truck", text: ({ plate }) => plate, style: "code" },
    { title: "", text: () => "Reassign", style: "number", onClick: reassign },
  ]);
  /** @type {(rows: Desk["trucks"]) => void} */
  const showTrucks = table(byId("trucks"), idOf, [
    { title: "Truck", text: ({ plate }) => plate, style: "code" },
    { title: "Carrying", text: (t) => t.loads.map(loadName).join(" ") || "–", style: "code wraps" },
    { title: "Pallets", text: (t) => `${t.pallets}`, style: "bar", fill: (t) => t.pallets / 120 },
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
  /** @type {(rows: Desk["reroutes"]) => void} */
  const showReroutes = table(byId("reroutes"), (_, position) => position, [
    { title: "Via", text: ({ via }) => via },
    { title: "To", text: ({ dest }) => dest, style: "wide" },
    { title: "Minutes", text: (r) => `${r.minutes}`, style: "bar", fill: (r) => r.minutes / 240 },
  ]);
  const showMap = networkMap(toggle);
  return (desk) => {
    showLoads(desk.loads);
    showTrucks(desk.trucks);
    showLate(desk.late);
    showFull(desk.full);
    showReroutes(desk.reroutes);
    const [route] = desk.route;
    showMap(desk.depots, desk.reroutes, new Set(desk.full.map(idOf)), route?.stops ?? []);
    byId("route-text").textContent = route
      ? `${route.names.join(" → ")}, ${route.minutes} minutes`
      : "Every way is closed";
  };
}
