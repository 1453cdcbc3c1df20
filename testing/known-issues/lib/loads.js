// Writers at a set rate, consoles whose lag is measured, and nodes that are short of CPU time.
const { Worker } = require("node:worker_threads");
const { jsClient } = require("./clients");
const { list, log, now, percentile, sleep, until } = require("./harness");
const { cpuSeconds } = require("./bystander");
const { jvm, leader, mustBeReady, startNode } = require("./nodes");
const { connect } = require("./requests");

const MOST_OPEN = 90000;
const median = (numbers) => percentile(numbers, 0.5);
const total = (items, of) => items.reduce((sum, item) => sum + of(item), 0);

/** Nodes that size their threads for two cores. */
async function smallCluster(voters, replicas = 0, heap = "600m") {
  const settings = { java: jvm(heap, 2), args: ["--graph-mib", "1024", "--history-mib", "128"] };
  const nodes = list(voters + replicas, (i) =>
    startNode(
      i,
      list(voters, (k) => k),
      settings,
    ),
  );
  await mustBeReady(nodes);
  const lead = await leader(nodes);
  return { nodes, lead, others: nodes.filter((n) => n !== lead), settings };
}

/** Lets a node run for only a share of the time, as a busy host does. Gives the function that sets another share. */
function starve(n, firstShare) {
  const share = new Float64Array(new SharedArrayBuffer(8)).fill(firstShare);
  const program = `const { pid, share } = require("node:worker_threads").workerData;
    const rest = (ms) => Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, ms);
    for (;;) {
      rest(40 * share[0]);
      process.kill(pid, "SIGSTOP");
      rest(40 * (1 - share[0]));
      process.kill(pid, "SIGCONT");
    }`;
  // It ends with an error once the node is gone.
  new Worker(program, { eval: true, workerData: { pid: n.p.pid, share } }).on("error", () => {});
  return (next) => share.fill(next);
}

/** Calls `send` at the writer's `rate`, whatever has been answered, or else keeps `inFlight` calls open. It gives an answer's code. */
function pacedWriter(send) {
  const open = new Set();
  let [waits, refused, since, next, count] = [[], 0, now(), now(), 0];
  async function sendOne(due) {
    const call = { due };
    open.add(call);
    const code = await send(count++);
    open.delete(call);
    if (code) refused++;
    else waits.push(now() - due);
  }
  const writer = {
    rate: 0,
    inFlight: 0,
    /** What has happened since the last call. */
    take() {
      const oldestMs = Math.round(now() - (open.values().next().value?.due ?? now()));
      const taken = {
        perSecond: Math.round((1000 * waits.length) / (now() - since)),
        refused,
        waitMs: waits.length ? median(waits) : oldestMs,
        oldestMs,
      };
      [waits, refused, since] = [[], 0, now()];
      return taken;
    },
    /** The commits a second that the cluster takes with so many in flight, once it is warm. */
    async capacity(inFlight) {
      writer.inFlight = inFlight;
      await sleep(8000);
      writer.take();
      await sleep(5000);
      writer.inFlight = 0;
      return writer.take().perSecond;
    },
  };
  setInterval(() => {
    next = Math.max(next, writer.rate ? now() - 1000 : now());
    for (; writer.rate && next < now() && open.size < MOST_OPEN; next += 1000 / writer.rate)
      sendOne(next);
    while (open.size < writer.inFlight) sendOne(now());
  }, 2);
  return writer;
}

/** A paced writer of raw commits, whose changes are `changesOf(i)`. */
async function rawWriter(nodes, changesOf, connections = 4) {
  const links = await Promise.all(list(connections, (k) => connect(nodes[k % nodes.length].port)));
  return pacedWriter(async (i) => (await links[i % connections].commit(changesOf(i))).code);
}

const TRUCKS = 60000;

const loadTrucks = async (n, desks = 400) =>
  (await connect(n.port)).load(TRUCKS, (i) => ({
    put: ["Truck", i],
    set: { km: i, desk: i % desks },
  }));

/** Changes to so many trucks, among the first few. */
const drives = (i, count, among = TRUCKS) =>
  list(count, (k) => ({ put: ["Truck", ((i * count + k) * 7919) % among], add: { km: 1 } }));

/** The same by a statement, which the leader runs. */
const drivesByStatement = (i) => [
  {
    cypher: "UNWIND range($from, $from + 19) AS id MATCH (t:Truck {id: id}) SET t.km = t.km + 1",
    params: { from: ((i * 389) % 1000) * 20 },
  },
];

/** Each changed truck costs the group of its desk much. */
const DESK_TOTAL =
  "MATCH (t:Truck {desk: $k}) RETURN sum(reduce(s = 8 * t.km, x IN range(1, 1000) | s + (x + t.km) % 7))";

/** Opens groups of one query, with the numbers from `first` as `$k`. `take` tells how many are live, and their ages. */
async function watchTotals(nodes, count, { query = DESK_TOTAL, first = 0 } = {}) {
  const { connect: open } = await jsClient();
  const clients = list(Math.ceil(count / 4), () => open(nodes.map((n) => n.url)));
  const groups = list(count, (i) =>
    clients[i >> 2].watch({ m: { query, params: { k: BigInt(first + i) } } }, () => {}),
  );
  return {
    opened: () => until(() => groups.every((group) => group.state), 120000, "the first rows"),
    take() {
      const ages = groups.map(({ state }) => Date.now() - state.time);
      const live = groups.filter(({ state }) => state.live).length;
      return { live, ageMs: median(ages), tailAgeMs: percentile(ages, 0.9) };
    },
  };
}

/** Samples a scene's writer, consoles and nodes every 2 s, until the time is up or `each` returns true. */
async function observe(seconds, { writer, consoles, nodes }, each) {
  const samples = [];
  writer.take();
  for (const start = now(); now() - start < 1000 * seconds; ) {
    await sleep(2000);
    const sample = {
      second: Math.round((now() - start) / 1000),
      ...writer.take(),
      ...consoles?.take(),
    };
    const metrics = await Promise.all(nodes.map((n) => n.metrics().catch(() => ({}))));
    sample.groups = total(metrics, (of) => of.groups ?? 0);
    sample.hasLimit = metrics.some((of) => of.commit_rate_limit > 0);
    log(sample);
    samples.push({ ...sample, metrics });
    if (await each?.(samples.at(-1), samples)) break;
  }
  return samples;
}

/** One voter, any replicas, 400 groups and a writer of `changesOf`. `room` estimates the commits a second that the views can follow. */
async function controlRoom(changesOf, { replicas = 0, desks = 400, query } = {}) {
  const { nodes, lead } = await smallCluster(1, replicas);
  await loadTrucks(lead, desks);
  const scene = {
    nodes,
    writer: await rawWriter([lead], changesOf),
    consoles: await watchTotals(nodes, 400, { query }),
  };
  await scene.consoles.opened();
  scene.room = async () => {
    scene.writer.rate = 200;
    await observe(10, scene);
    const [before, since] = [total(nodes, cpuSeconds), now()];
    await observe(6, scene);
    return (200 * 2 * (now() - since)) / 1000 / (total(nodes, cpuSeconds) - before);
  };
  /** Has the writer keep a rate, at which the groups must be fresh. */
  scene.settleAt = async (rate) => {
    scene.writer.rate = rate;
    if ((await observe(14, scene)).at(-1).ageMs > 1000)
      throw Error("the groups are late from the start");
  };
  return scene;
}

/** The median of a field over the last eight samples. */
const lately = (samples, field) => median(samples.slice(-8).map((sample) => sample[field]));

module.exports = {
  smallCluster,
  starve,
  pacedWriter,
  rawWriter,
  loadTrucks,
  drives,
  drivesByStatement,
  watchTotals,
  observe,
  controlRoom,
  lately,
};
