/** @import { Client } from "../page/abreast/index.js" */
import { byId } from "../page/dom.js";
import { table } from "../page/table.js";
import { choose, renewChoices } from "./choose.js";
import { act } from "./notice.js";

/**
 * @typedef {object} Load
 * @property {number} id
 * @property {string} depot
 * @property {boolean} open whether that depot is
 * @property {number} pallets
 * @property {number} truck
 * @property {string} plate
 */
/** @typedef {{ id: number, plate: string, loads: number[], pallets: number }} Truck */
/** @typedef {Load & { leftAtMs?: number }} Line a load, or the place that one has left */

export const TRUCK_PALLETS = 120;

/** Longer than it takes to aim at a row and click. */
const VACANT_MS = 3000;

const OVERFULL = `MATCH (l:Load)-[:ON]->(:Truck {id: $truck})
  WITH sum(l.pallets) AS aboard WHERE aboard + $pallets > ${TRUCK_PALLETS} RETURN aboard`;

/** @param {number} id */
export const loadName = (id) => `L${id}`;

/**
 * A desk's loads, which the visitor may move between its trucks.
 * @param {Client} client
 */
export function loadsPanel(client) {
  /** @type {Line[]} */
  let lines = [];
  /** @type {Truck[]} */
  let trucks = [];

  /**
   * @param {Load} load
   * @param {Truck} truck
   */
  function move(load, truck) {
    const vertex = /** @type {const} */ (["Load", load.id]);
    const name = loadName(load.id);
    void act(
      client,
      {
        if: [
          { exists: [vertex, "ON", ["Truck", load.truck]] },
          { none: OVERFULL, params: { truck: truck.id, pallets: load.pallets } },
        ],
        do: [{ unlink: [vertex, "ON", null] }, { link: [vertex, "ON", ["Truck", truck.id]] }],
      },
      `${name} moved to ${truck.plate}`,
      ({ index }) =>
        index === 0
          ? `${name} is no longer on ${load.plate}`
          : `${truck.plate} has no room for ${name}, as a desk may load it only up to ${TRUCK_PALLETS} pallets`,
    );
  }

  /** @param {Line} load */
  function offer(load) {
    // No truck moves from under a finger, even if the fleet changes.
    const offered = trucks;
    choose(`Move ${loadName(load.id)} from ${load.plate} to`, () =>
      offered.map((truck) => {
        const now = trucks.find(({ id }) => id === truck.id);
        return {
          text: `${truck.plate} · ${now ? `${now.pallets} pallets` : "gone"}`,
          disabled: !now || truck.id === load.truck,
          onPick: () => move(load, truck),
        };
      }),
    );
  }

  /** @type {(text: (load: Load) => string, instead?: string) => (line: Line) => string} */
  const unlessLeft =
    (text, instead = "") =>
    (line) =>
      line.leftAtMs === undefined ? text(line) : instead;
  /** @type {(lines: Line[]) => void} */
  const showLines = table(
    byId("loads"),
    (_, position) => position,
    [
      { title: "Load", text: ({ id }) => loadName(id), style: "code" },
      { title: "Bound for", text: unlessLeft(({ depot }) => depot, "gone"), style: "wide" },
      { title: "Pallets", text: unlessLeft(({ pallets }) => `${pallets}`), style: "number" },
      { title: "Truck", text: unlessLeft(({ plate }) => plate), style: "code" },
      { title: "", text: () => "Reassign", style: "number", onClick: offer },
    ],
    (line) => (line.leftAtMs !== undefined ? "gone" : line.open ? "" : "shut"),
  );

  return {
    /**
     * @param {Load[]} loads
     * @param {Truck[]} fleet
     */
    show(loads, fleet) {
      trucks = fleet;
      lines = keepPlaces(lines, loads, performance.now());
      showLines(lines);
      renewChoices();
    },
    clear() {
      lines = [];
    },
  };
}

/**
 * Leaves each load in its row, so that none moves from under a pointer or a finger. The row of one
 * that has gone stands vacant for a while, and then takes a new one.
 * @param {Line[]} before
 * @param {Load[]} loads
 * @param {number} nowMs
 */
function keepPlaces(before, loads, nowMs) {
  const unplaced = new Map(loads.map((load) => [load.id, load]));
  /** @type {Line[]} */
  const lines = before.map((line) => {
    const load = unplaced.get(line.id);
    unplaced.delete(line.id);
    return load ?? { leftAtMs: nowMs, ...line };
  });
  /** @param {Line | undefined} line */
  const isFree = (line) => nowMs - (line?.leftAtMs ?? Infinity) > VACANT_MS;
  for (const load of unplaced.values()) {
    const free = lines.findIndex(isFree);
    lines[free < 0 ? lines.length : free] = load;
  }
  while (isFree(lines.at(-1))) lines.pop();
  return lines;
}
