// The data and the writes that every system gets. Console c is dispatcher c, who starts with 5
// trucks and 25 loads. "Late" and "over capacity" are stored flags, since Zero can't compute them.

export const DUE = 800;
export const HOT_DEPOTS = [0, 1, 2];
const LEAST_DISPATCHERS = 4000;
const ROUTES_PER_DEPOT = 20;
const PROBE_LOADS_PER_DISPATCHER = 5;

/** A probe or a hot write stores `ts`, the time at which it was due, for a console to read. */
export type Write =
  | { kind: "eta"; load: number; eta: number }
  | { kind: "probe"; load: number; eta: number; ts: number }
  | { kind: "reassign"; load: number; from: number; to: number }
  | { kind: "route"; route: number; minutes: number }
  | { kind: "hot"; depot: number; ts: number };

export type Tables = ReturnType<Sizes["tables"]>;

/** Region 0 has 60% of the consoles and of the depots. */
export const regionOf = (consoleOrDepot: number): number => (consoleOrDepot % 5 < 3 ? 0 : 1);

function seeded(seed: number): (bound: number) => number {
  let state = seed;
  return (bound) => {
    state = (state * 48271) % 2147483647;
    return Math.floor((state / 2147483647) * bound);
  };
}

function times<T>(length: number, make: (id: number) => T): T[] {
  return Array.from({ length }, (_, id) => make(id));
}

export class Sizes {
  readonly consoles: number;
  readonly dispatchers: number;
  readonly depots: number;
  readonly trucks: number;
  readonly loads: number;
  /** The first loads, which only probes write to. */
  readonly probeLoads: number;

  constructor(consoles: number) {
    this.consoles = consoles;
    this.dispatchers = Math.max(LEAST_DISPATCHERS, consoles);
    this.depots = Math.ceil(this.dispatchers / 4);
    this.trucks = 5 * this.dispatchers;
    this.loads = 25 * this.dispatchers;
    this.probeLoads = PROBE_LOADS_PER_DISPATCHER * this.dispatchers;
  }

  depotOf(consoleNumber: number): number {
    return consoleNumber % this.depots;
  }

  managerOf(truck: number): number {
    return truck % this.dispatchers;
  }

  tables() {
    const pick = seeded(42);
    return {
      depot: times(this.depots, (id) => {
        const overcap = id < 20;
        return { id, region: regionOf(id), cap: 100, used: overcap ? 101 : 50, overcap, ts: 0 };
      }),
      truck: times(this.trucks, (id) => ({ id, dispatcher: this.managerOf(id), n: 5 })),
      load: times(this.loads, (id) => {
        const truck = id % this.trucks;
        const eta = pick(1000);
        const place = { dispatcher: this.managerOf(truck), truck, depot: pick(this.depots) };
        return { id, ...place, eta, due: DUE, late: eta > DUE, ts: 0 };
      }),
      route: times(ROUTES_PER_DEPOT * this.depots, (id) => {
        const src = Math.floor(id / ROUTES_PER_DEPOT);
        const dst = (src + 1 + pick(this.depots - 1)) % this.depots;
        return { id, src, dst, minutes: 30 + pick(300) };
      }),
    };
  }
}

/** 60% ETAs and 38% reassignments, of loads drawn by Zipf 0.99, and 2% route times. */
export class Traffic {
  readonly #sizes: Sizes;
  readonly #pick = seeded(1);
  readonly #cumulative: Float64Array;
  readonly #truckOf: Int32Array;
  #probes = 0;

  constructor(sizes: Sizes) {
    this.#sizes = sizes;
    let sum = 0;
    this.#cumulative = Float64Array.from({ length: sizes.loads - sizes.probeLoads }, (_, rank) => {
      sum += (rank + 1) ** -0.99;
      return sum;
    });
    this.#truckOf = Int32Array.from({ length: sizes.loads }, (_, load) => load % sizes.trucks);
  }

  next(): Write {
    const { depots, trucks } = this.#sizes;
    const percent = this.#pick(100);
    if (percent >= 98) {
      const route = this.#pick(ROUTES_PER_DEPOT * depots);
      return { kind: "route", route, minutes: 30 + this.#pick(300) };
    }
    const load = this.#popularLoad();
    if (percent < 60) {
      return { kind: "eta", load, eta: this.#pick(1000) };
    }
    const from = this.#truckOf[load];
    this.#truckOf[load] = (from + 1 + this.#pick(trucks - 1)) % trucks;
    return { kind: "reassign", load, from, to: this.#truckOf[load] };
  }

  /** Writes to a load that nothing else does, so that no system can merge the write away. */
  probe(ts: number): Write {
    const { consoles, dispatchers } = this.#sizes;
    const nth = this.#probes++;
    const round = Math.floor(nth / consoles) % PROBE_LOADS_PER_DISPATCHER;
    const load = ((nth * 37) % consoles) + round * dispatchers;
    return { kind: "probe", load, eta: this.#pick(1000), ts };
  }

  #popularLoad(): number {
    const count = this.#cumulative.length;
    const drawn = (this.#pick(2 ** 30) / 2 ** 30) * this.#cumulative[count - 1];
    let low = 0;
    for (let high = count - 1; low < high; ) {
      const middle = (low + high) >> 1;
      if (this.#cumulative[middle] < drawn) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return this.#sizes.probeLoads + ((low * 7919 + 13) % count);
  }
}
