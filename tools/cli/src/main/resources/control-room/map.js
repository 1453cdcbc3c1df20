import { byId, keyedList } from "../page/dom.js";

/** @typedef {{ id: number, name: string, open: boolean, hub: boolean, home: boolean }} Depot */
/**
 * @typedef {object} Network
 * @property {Depot[]} depots
 * @property {Set<number>} full
 * @property {number[][]} routes each one's stops
 * @property {number[]} followed the stops of the route that stands out
 */
/**
 * A depot's dot, and the box that takes its clicks.
 * @typedef {Depot & { x: number, y: number, side: number, pitch: number, full: boolean }} Place
 */

const LABEL_WIDTH = 92;
const INNER_REACH = 16;
const HUB_PITCH = 56;

/**
 * @template {keyof SVGElementTagNameMap} Tag
 * @param {Tag} tag
 */
const shape = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);

/**
 * @param {Element} part
 * @param {Record<string, string | number | boolean>} attributes
 */
function set(part, attributes) {
  for (const [name, value] of Object.entries(attributes)) part.setAttribute(name, String(value));
}

/**
 * Draws the depots in two arcs around their hubs, with the routes from the home depot. It draws in
 * the screen's own pixels, so names stay legible, and on a phone each depot has a finger's room.
 * @param {(depot: Depot) => void} onClick
 * @returns {(network: Network) => void}
 */
export function networkMap(onClick) {
  const showPlaces = keyedList(
    byId("places"),
    (/** @type {Place} */ { id }) => id,
    () => marker(onClick),
  );
  /** @type {Network | undefined} */
  let shown;

  function draw() {
    if (!shown) return;
    const room = byId("map").getBoundingClientRect();
    // A hidden map has no room, and is drawn again when it is shown.
    if (room.height === 0) return;
    const places = new Map(layOut(shown, room).map((place) => [place.id, place]));
    /** @param {number[]} stops */
    const legs = (stops) =>
      stops.slice(1).map((to, i) => curve(places.get(stops[i] ?? to), places.get(to), room.width));
    showPlaces([...places.values()]);
    set(byId("legs"), { d: [...new Set(shown.routes.flatMap(legs))].join(" ") });
    set(byId("route"), { d: legs(shown.followed).join(" ") });
  }

  new ResizeObserver(draw).observe(byId("depots"));
  return (network) => {
    shown = network;
    draw();
  };
}

/**
 * A leg, bent inwards so that it passes no depot on its own side.
 * @param {Place | undefined} from
 * @param {Place | undefined} to
 * @param {number} width the map's
 */
function curve(from, to, width) {
  if (!from || !to) return "";
  const bend = `${(from.x + to.x + width) / 4} ${(from.y + to.y) / 2}`;
  return `M${from.x} ${from.y} Q${bend} ${to.x} ${to.y}`;
}

/**
 * @param {Network} network
 * @param {{ width: number, height: number }} room
 * @returns {Place[]}
 */
function layOut({ depots, full }, { width, height }) {
  const ring = depots.filter(({ hub }) => !hub);
  const hubs = depots.filter(({ hub }) => hub);
  const perSide = Math.ceil(ring.length / 2);
  const pitch = height / perSide;
  const onArcs = ring.map((depot, position) => {
    const side = position < perSide ? -1 : 1;
    const y = ((position % perSide) + 0.5) * pitch;
    const bulge = 1 - 0.5 * ((2 * y) / height - 1) ** 2;
    return { ...depot, x: width / 2 + side * bulge * (width / 2 - LABEL_WIDTH), y, side, pitch };
  });
  const inCentre = hubs.map((hub, position) => {
    const y = (height * (position + 1)) / (hubs.length + 1);
    return { ...hub, x: width / 2, y, side: 0, pitch: HUB_PITCH };
  });
  return [...onArcs, ...inCentre].map((place) => ({ ...place, full: full.has(place.id) }));
}

/**
 * @param {(depot: Depot) => void} onClick
 * @returns {[Element, (place: Place) => void]}
 */
function marker(onClick) {
  const group = shape("g");
  const box = group.appendChild(shape("rect"));
  const dot = group.appendChild(shape("circle"));
  const label = group.appendChild(shape("text"));
  set(group, { role: "switch", tabindex: 0 });
  return [
    group,
    (place) => {
      const { x, y, side, pitch, open, full, home, hub, name } = place;
      set(group, { transform: `translate(${x} ${y})`, "aria-checked": open });
      set(group, {
        class: [full && "full", home && "home", !open && "closed"].filter(Boolean).join(" "),
      });
      const width = LABEL_WIDTH + INNER_REACH;
      const left = hub ? -width / 2 : side < 0 ? -LABEL_WIDTH : -INNER_REACH;
      set(box, { x: left, y: -pitch / 2, width, height: pitch });
      set(dot, { r: hub ? 9 : 5.5 });
      const anchor = hub ? "middle" : side < 0 ? "end" : "start";
      set(label, { x: side * 10, y: hub ? 22 : 4, "text-anchor": anchor });
      if (label.textContent !== name) label.textContent = name;
      group.onclick = () => onClick(place);
      group.onkeydown = (event) => {
        if (event.key !== "Enter" && event.key !== " ") return;
        event.preventDefault();
        onClick(place);
      };
    },
  ];
}
