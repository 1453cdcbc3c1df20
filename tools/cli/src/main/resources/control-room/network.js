/** @import { Client } from "../page/abreast/index.js" */
/** @import { Depot } from "./map.js" */
import { byId } from "../page/dom.js";
import { table } from "../page/table.js";
import { networkMap } from "./map.js";
import { act } from "./notice.js";

/** @typedef {{ id: number, stops: number[], minutes: number }} Route the quickest way to a depot */
/** @typedef {Depot & { route: Route | undefined, via: string }} Goal */

/**
 * The map, on which the visitor closes depots, and the routes that go round them.
 * @param {Client} client
 */
export function networkPanels(client) {
  /**
   * The depot whose route stands out.
   * @type {number | undefined}
   */
  let followed;
  let redraw = () => {};
  let shown = "";

  const showMap = networkMap(({ id, name, open }) => {
    const commit = { do: [{ put: /** @type {const} */ (["Depot", id]), set: { open: !open } }] };
    void act(client, commit, `${name} ${open ? "closed" : "opened"}`);
  });

  /** @param {Goal} goal */
  function follow({ id }) {
    followed = id;
    redraw();
  }

  /** @type {(goals: Goal[]) => void} */
  const showGoals = table(
    byId("routes"),
    ({ id }) => id,
    [
      { title: "To", text: ({ name }) => name, onClick: follow },
      { title: "Via", text: ({ via }) => via, style: "wraps" },
      { title: "Minutes", text: ({ route }) => `${route?.minutes ?? "–"}`, style: "number" },
    ],
    ({ id, route }) => (!route ? "shut" : id === followed ? "followed" : ""),
  );

  /**
   * @param {Depot[]} depots
   * @param {Route[]} routes
   * @param {Set<number>} full the depots that are over capacity
   */
  function show(depots, routes, full) {
    const network = JSON.stringify([depots, routes, [...full].sort(), followed]);
    if (network === shown) return;
    shown = network;
    redraw = () => show(depots, routes, full);
    const names = new Map(depots.map(({ id, name }) => [id, name]));
    /** @param {number[]} stops */
    const path = (stops) => stops.map((id) => names.get(id)).join(" → ");
    const goals = depots
      .filter(({ home }) => !home)
      .map((depot) => {
        const route = routes.find(({ id }) => id === depot.id);
        const lack = depot.open ? "no open way" : "closed";
        return { ...depot, route, via: route ? path(route.stops.slice(1, -1)) || "direct" : lack };
      });
    // What a closure has cut off or made long comes first, where it is seen.
    const legs = (/** @type {Goal} */ { route }) => route?.stops.length ?? depots.length;
    goals.sort((one, other) => legs(other) - legs(one));
    followed ??= goals.find(({ route }) => route)?.id;
    const { route, name = "", via = "no open way" } = goals.find(({ id }) => id === followed) ?? {};
    showGoals(goals);
    showMap({
      depots,
      full,
      routes: routes.map(({ stops }) => stops),
      followed: route?.stops ?? [],
    });
    byId("route-text").textContent = route
      ? `${path(route.stops)}, ${route.minutes} minutes`
      : `${name && `${name}: `}${via}`;
  }

  return {
    show,
    clear() {
      followed = undefined;
      shown = "";
    },
  };
}
