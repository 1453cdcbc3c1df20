import { byId, keyedList } from "../page/dom.js";

/** @typedef {{ id: number, name: string, open: boolean, hub: boolean, home: boolean }} Depot */
/** @typedef {{ viaId: number, destId: number }} Reroute */

const CENTRE = { x: 330, y: 250 };
const RING = { x: 238, y: 212 };
const REACH = 60;

/**
 * @template {keyof SVGElementTagNameMap} Tag
 * @param {Tag} tag
 */
const shape = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);

/**
 * Draws the depots on a ring around their hubs, with the best reroutes from the home depot.
 * @param {(depot: Depot) => void} onClick
 * @returns {(depots: Depot[], reroutes: Reroute[], full: Set<number>, route: number[]) => void}
 */
export function networkMap(onClick) {
  /** @typedef {Depot & { x: number, y: number, full: boolean }} Place */
  const showPlaces = keyedList(
    byId("places"),
    (/** @type {Place} */ { id }) => id,
    () => {
      const group = shape("g");
      const dot = group.appendChild(shape("circle"));
      const label = group.appendChild(shape("text"));
      group.setAttribute("role", "button");
      group.setAttribute("tabindex", "0");
      return [
        group,
        (place) => {
          group.setAttribute("transform", `translate(${place.x} ${place.y})`);
          group.classList.toggle("closed", !place.open);
          group.classList.toggle("full", place.full);
          group.classList.toggle("home", place.home);
          group.onkeydown = ({ key }) => {
            if (key === "Enter" || key === " ") onClick(place);
          };
          dot.setAttribute("r", place.hub ? "13" : "7");
          if (label.textContent !== place.name) label.textContent = place.name;
          const side = place.hub ? 0 : (place.x - CENTRE.x) / RING.x;
          const isAbove = !place.hub && place.y < CENTRE.y;
          const isBeside = Math.abs(side) > 0.3;
          label.setAttribute("text-anchor", isBeside ? (side > 0 ? "start" : "end") : "middle");
          label.setAttribute("x", String(isBeside ? Math.sign(side) * 12 : side * 70));
          const clearance = isBeside
            ? 8 * (1 - Math.abs(side))
            : place.hub
              ? 26
              : 22 - 30 * Math.abs(side);
          label.setAttribute("y", String(4 + (isAbove ? -clearance : clearance)));
        },
      ];
    },
  );
  const showLegs = keyedList(
    byId("legs"),
    (/** @type {string} */ _, position) => position,
    () => {
      const line = shape("polyline");
      return [line, (points) => line.setAttribute("points", points)];
    },
  );
  const drawing = /** @type {SVGSVGElement} */ (byId("places").closest("svg"));
  return (depots, reroutes, full, route) => {
    const ring = depots.filter(({ hub }) => !hub);
    const places = depots.map((depot, position) => {
      const angle = (2 * Math.PI * (position + 0.25)) / ring.length;
      const x = depot.hub ? (position - ring.length - 0.5) * 170 : -Math.cos(angle) * RING.x;
      const y = depot.hub ? 0 : -Math.sin(angle) * RING.y;
      return { ...depot, x: CENTRE.x + x, y: CENTRE.y + y, full: full.has(depot.id) };
    });
    const points = new Map(places.map(({ id, x, y }) => [id, `${x},${y}`]));
    const home = points.get(depots.find((depot) => depot.home)?.id ?? 0);
    showPlaces(places);
    // On a phone the depots are smaller than a finger, so a tap goes to the nearest.
    drawing.onclick = ({ clientX, clientY }) => {
      const at = new DOMPoint(clientX, clientY).matrixTransform(drawing.getScreenCTM()?.inverse());
      const distance = (/** @type {Place} */ { x, y }) => Math.hypot(x - at.x, y - at.y);
      const [nearest] = [...places].sort((one, other) => distance(one) - distance(other));
      if (nearest && distance(nearest) < REACH) onClick(nearest);
    };
    byId("route").setAttribute("points", route.map((id) => points.get(id)).join(" "));
    showLegs(reroutes.map((way) => `${home} ${points.get(way.viaId)} ${points.get(way.destId)}`));
  };
}
