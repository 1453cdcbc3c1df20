// A warehouse, which carries the bulk of the load. Each commit touches only a few of its consoles.
import { randomBytes } from "node:crypto";
import { below, chance, pick, times } from "./values.js";

export const PRICES = 1000;
export const BINS = 100;
const PARTS = 600;
const CRATES = 6500;
const ARCHIVES = 40;

/** Mostly integers, which often equal a range's bound. The rest must fall in or out by their type. */
function price() {
  const whole = below(PRICES);
  return chance(0.8) ? whole : pick([whole + 0.5, whole + 0.5, -whole - 1, `${whole}`, true, null]);
}

const part = (id) => ({ put: ["Part", id], set: { price: price(), code: `c${below(PRICES)}` } });
const shelve = (id) => ({ link: [["Part", id], "IN", ["Bin", (id + below(2)) % BINS]] });
const crate = (id) => ({ put: ["Crate", id], set: { weight: below(PRICES) } });
const archive = (id) => ({
  put: ["Archive", id],
  set: { text: randomBytes(150_000).toString("base64") },
});

/** Archives are large and seldom change, so that most checkpoints are increments. */
export const STOCK = [
  ...times(BINS, (id) => ({ put: ["Bin", id] })),
  ...times(PARTS, part),
  ...times(PARTS, shelve),
  ...times(CRATES, crate),
  ...times(ARCHIVES, archive),
];

const KINDS = [
  (id) => ({ do: [{ put: ["Part", id], set: { price: price() } }] }),
  (id) => ({ do: [part(id), crate(below(CRATES))] }),
  (id) => ({ do: [{ put: ["Part", id], add: { price: below(5) - 2 }, if_exists: true }] }),
  (id) => ({ do: [{ put: ["Part", id], add: { sold: 1 } }] }),
  (id) => ({ do: [{ put: ["Part", id], add: { sold: 1 }, if_exists: true }] }),
  (id) => ({
    if: [{ exists: ["Part", id] }],
    do: [{ unlink: [["Part", id], "IN", null] }, shelve(id)],
  }),
  (id) =>
    chance(0.2)
      ? { do: [{ delete: ["Part", id] }, { delete: ["Crate", below(CRATES)] }] }
      : { do: [{ put: ["Part", id], set: { sold: null } }, crate(below(CRATES))] },
];

export const stockBody = () => pick(KINDS)(below(PARTS));

export function archiveBody() {
  const id = below(ARCHIVES);
  return { do: [chance(0.3) ? { delete: ["Archive", id] } : archive(id)] };
}
