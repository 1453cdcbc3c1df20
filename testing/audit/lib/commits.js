// Random commits on a small freight graph, so that writers collide and guards often fail.
import { randomBytes } from "node:crypto";
import { CANCEL, CARRIED, CLASHES, PROMOTE, REOPEN } from "./statements.js";
import { STOCK } from "./stock.js";
import { below, chance, pick, times } from "./values.js";

const desk = (n = below(4)) => ["Desk", n];
const depot = (n = below(5)) => ["Depot", `d${n}`];
const load = () => ["Load", below(30)];
const truck = () => ["Truck", chance(0.1) ? "1" : below(10)];
const status = () => pick(["busy", "busy", "idle", null]);
const route = () => [depot(), "ROUTE", depot(), ...pick([[], ["toll"]])];
const cargo = () => ({ tons: below(90) / 10 + 0.05, due: Date.now() + below(4000) });
const hours = (start = below(8)) => ({ start, end: start + 1 + below(3) });
const DOCKS = 2;

/** Books a dock, unless its hours overlap another booking's. */
function booking() {
  const [dock, set] = [below(DOCKS), hours()];
  return {
    if: [{ none: CLASHES, params: { dock, ...set } }],
    do: [{ link: [desk(), "BOOKED", ["Dock", dock], `${set.start}`], set }],
  };
}

const KINDS = [
  (l) => ({ do: [{ put: l, set: cargo() }, { unlink: [null, "OWNS", l] }, own(l)] }),
  (l) => ({ if: [{ absent: l }], do: [{ put: l, set: { rank: below(8) } }, own(l)] }),
  (l, t) => ({ do: [{ unlink: [l, "ON", null] }, { link: [l, "ON", t], add: { moves: 1 } }] }),
  (l, t) => ({
    if: [{ exists: l }, { absent: [null, "ON", t] }],
    do: [{ link: [l, "ON", t] }, { put: t, set: { status: "busy" } }],
  }),
  (_, t) => ({
    if: [{ exists: t, with: { status: status() } }],
    do: [{ unlink: [null, "ON", t] }, { put: t, set: { status: "idle" } }],
  }),
  (_, t) => ({
    do: [
      { put: t, set: { status: status(), slots: below(4) }, replace: chance(0.3) },
      { unlink: [t, "AT", null] },
      { link: [t, "AT", depot()], if_exists: chance(0.5) },
    ],
  }),
  (l) => ({ do: [{ put: l, add: { rank: below(5) - 2 }, if_exists: true }] }),
  (l, t) => ({
    do: [
      { put: l, set: { tags: ["a", below(3)] } },
      { put: t, add: { status: 0 } },
    ],
  }),
  (l, t) => ({ do: [{ delete: pick([l, l, t, depot()]) }] }),
  (l) => ({ do: [{ delete: l }, { put: l, set: cargo() }, own(l)] }),
  () => ({
    do: [
      { put: depot(), set: { open: chance(0.7) } },
      { link: route(), set: { km: pick([2, 5, 5, 9]) } },
    ],
  }),
  () => ({ if: [{ exists: route(), with: { km: 5 } }], do: [{ unlink: route() }] }),
  booking,
  () => ({ do: [{ cypher: CANCEL, params: { dock: below(DOCKS), ...hours() } }] }),
  (l, t) => ({
    if: [{ some: CARRIED, params: { truck: t[1] } }],
    do: [
      { link: [l, "ON", t], if_exists: true },
      { cypher: PROMOTE, params: { truck: t[1] } },
    ],
  }),
  () => ({
    do: [
      { cypher: REOPEN, params: { depot: depot()[1] } },
      { link: route(), set: { km: 2 }, if_exists: true },
    ],
  }),
];
const own = (l) => ({ link: [desk(), "OWNS", l] });

export const SEED = {
  do: [
    ...times(4, (n) => ({ put: desk(n) })),
    ...times(DOCKS, (n) => ({ put: ["Dock", n] })),
    ...STOCK,
  ],
};

export function randomBody() {
  const body = pick(KINDS)(load(), truck());
  // An `add` on an absent status would make it a number.
  if (body.do[1]?.add?.status === 0) body.do.push({ put: body.do[1].put, set: { status: null } });
  return chance(0.1) ? { ...body, deadline: Date.now() + below(400) - 50 } : body;
}

/** Large enough to bring on checkpoints, and to fill the socket of a console that stalls. */
export const bulkyBody = () => ({
  do: [{ put: ["Blob", below(2)], set: { text: randomBytes(150_000).toString("base64") } }],
});
