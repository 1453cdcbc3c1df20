// A workshop that two firms share. Its agents have console tokens, see it under policies, and change
// it by named writes that constraints may refuse. Each rule's meaning is worked out in plain code.
import { markOf } from "./marks.js";
import { ascending, below, chance, pick, times } from "./values.js";

const JOBS = 400;
const FOLDERS = 8;
const BENCHES = 4;
const SUBJECTS = 6;
const WORDS = ["Zoë", "zone", "Müller-Ost", "mule", "ÉCLAIR", "echo", "b17", "Ostsee"];
const TYPED = ["zo", "ZOE", "mul ost", "écl", "e", "b1 m", "ost", "ller", ""];

/** The claims of a client's console token, if it is an agent. */
export function claimsOf(who) {
  const number = who.match(/^agent-(\d+)/)?.[1];
  return number && { sub: `a${number % SUBJECTS}`, firm: firmOf(number % SUBJECTS) };
}

const firmOf = (n) => (n % 3 ? "bolt" : "acme");
const busyJob = () => below(pick([6, 30, JOBS]));
const card = (code = below(2 * JOBS)) => ({
  title: times(1 + below(3), () => pick(WORDS)).join(" "),
  code,
  points: below(10),
});
const filing = (id) => ({ link: [["Job", id], "FILED", ["Folder", below(FOLDERS)]] });
const nesting = (id) => ({ link: [["Folder", id], "UNDER", ["Folder", below(id)]] });
const right = (n = below(SUBJECTS)) => [["Agent", `a${n}`], "MAY_SEE", ["Folder", below(FOLDERS)]];

export const WORKSHOP = [
  ...times(SUBJECTS, (n) => ({ put: ["Agent", `a${n}`] })),
  ...times(BENCHES, (id) => ({ put: ["Bench", id] })),
  ...times(FOLDERS, (id) => ({ put: ["Folder", id] })),
  ...times(FOLDERS - 1, (id) => nesting(id + 1)),
  ...times(SUBJECTS, (n) => ({ link: right(n) })),
  ...times(JOBS, (id) => ({ put: ["Job", id], set: { ...card(id), firm: firmOf(id), views: 0 } })),
  ...times(JOBS, filing),
];

/** Both firms see a job that has `publicFrom` points or more, and either may lower its points. */
export const policies = (publicFrom) => ({
  jobs: {
    label: "Job",
    visible: `this.firm = $auth.firm OR this.points >= ${publicFrom}`,
    writable: true,
  },
  folders: {
    label: "Folder",
    visible: "(this)-[:UNDER*0..2]->(:Folder)<-[:MAY_SEE]-(:Agent {id: $auth.sub})",
  },
  benches: { label: "Bench", visible: true },
  agents: { label: "Agent", visible: true },
  writers: { label: "Writer", visible: true },
  rights: { type: "MAY_SEE", visible: true },
  filings: { type: "FILED", visible: true },
  holdings: { type: "HOLDS", visible: true },
});

/** Gives the test of whether those policies show a vertex to a token. */
export function visibility(g, { sub, firm }) {
  const withChildren = (folders) => folders.flatMap((f) => [f, ...g.into(f, "UNDER")]);
  const folders = withChildren(withChildren(g.out({ label: "Agent", id: sub }, "MAY_SEE")));
  return (v) =>
    v.label === "Job"
      ? v.properties.firm === firm || v.properties.points >= g.publicFrom
      : v.label !== "Folder" || folders.includes(v);
}

export const CONSTRAINTS = [
  "j.code IS UNIQUE",
  "j.firm IS NOT NULL",
  "j.points IS :: INTEGER",
  "COUNT { (j)-[:FILED]->() } <= 1",
  "COUNT { (j)-[:HOLDS]->() } <= 1",
].map((rule, i) => `CREATE CONSTRAINT rule${i} FOR (j:Job) REQUIRE ${rule}`);

export const touchesJob = ({ put, link, cypher }) =>
  (put ?? link?.[0])?.[0] === "Job" || Boolean(cypher?.includes(":Job"));

export function breaksConstraint(g) {
  const repeats = (values) => new Set(values).size < values.length;
  const jobs = g.vertices("Job").map((j) => j.properties);
  return (
    repeats(jobs.map(({ code }) => code)) ||
    jobs.some(({ firm, points }) => !firm || !Number.isInteger(points)) ||
    ["FILED", "HOLDS"].some((type) => repeats(g.edges(type).map(({ from }) => from[1])))
  );
}

const filedIn = (g, id) => g.into({ label: "Folder", id }, "FILED");
const holders = (g, id) => g.into({ label: "Bench", id }, "HOLDS");
const byMost = (name, jobs) =>
  jobs.sort((a, b) => b.properties[name] - a.properties[name] || a.id - b.id);

/** One row of these vertices, or none if any is missing. */
function row(g, ...wanted) {
  const found = wanted.map((vertex) => g.vertex(vertex));
  return found.every(Boolean) ? [found] : [];
}

const FOLDER = "MATCH (f:Folder {id: $folder}) RETURN f";
const PAIR = "MATCH (j:Job {id: $job}), (b:Bench {id: $bench})";
const TAKEN = "MATCH (:Bench {id: $bench})<-[h:HOLDS]-(:Job)";
const pair = (g, { job, bench }) => row(g, ["Job", job], ["Bench", bench]);

/** For each guard's query, what it finds. */
export const TENANT_FINDS = [
  [FOLDER, (g, { folder }) => row(g, ["Folder", folder])],
  [`${PAIR} RETURN j`, pair],
  [`${TAKEN} RETURN h`, (g, { bench }) => holders(g, bench)],
];

/** Each statement, with the plain changes that it comes to, or null if it fails. */
const STATEMENTS = {
  describe: [
    `MERGE (j:Job {id: $job}) ON CREATE SET j.firm = $auth.firm, j.views = 0
     SET j.title = $title, j.code = $code, j.points = $points`,
    (g, { job, title, code, points }) => {
      const put = ["Job", job];
      if (g.vertex(put)) return [{ put, set: { title, code, points } }];
      if (g.whole.vertex(put)) return null;
      return [{ put, set: { title, code, points, firm: g.auth.firm, views: 0 } }];
    },
  ],
  file: [
    "MATCH (j:Job {id: $job}), (f:Folder {id: $folder}) MERGE (j)-[:FILED]->(f)",
    (g, { job, folder }) =>
      row(g, ["Job", job], ["Folder", folder]).map(() => ({
        link: [["Job", job], "FILED", ["Folder", folder]],
      })),
  ],
  hold: [
    `${PAIR} CREATE (j)-[:HOLDS]->(b)`,
    (g, params) =>
      pair(g, params).map(([j, b]) => ({ link: [["Job", j.id], "HOLDS", ["Bench", b.id]] })),
  ],
  release: [
    `${TAKEN} DELETE h`,
    (g, { bench }) =>
      holders(g, bench).map(({ id }) => ({ unlink: [["Job", id], "HOLDS", ["Bench", bench]] })),
  ],
  swap: [
    `MATCH (a:Job {id: $job}), (b:Job {id: $other}) WITH a, b, a.code AS x, b.code AS y
     SET a.code = y SET b.code = x`,
    (g, { job, other }) =>
      row(g, ["Job", job], ["Job", other]).flatMap(([a, b]) => [
        { put: ["Job", job], set: { code: b.properties.code } },
        { put: ["Job", other], set: { code: a.properties.code } },
      ]),
  ],
  finish: [
    `MATCH (j:Job)-[:FILED]->(:Folder {id: $folder}) WITH j ORDER BY j.views DESC, j.id LIMIT 1
     SET j.views = 0`,
    (g, { folder }) =>
      byMost("views", filedIn(g, folder))
        .slice(0, 1)
        .map(({ id }) => ({ put: ["Job", id], set: { views: 0 } })),
  ],
  mark: [
    `MERGE (w:Writer {id: $writer}) SET w.ticket = $ticket,
     w.commits = coalesce(w.commits, 0) + 1, w.tickets = coalesce(w.tickets, 0) + $ticket`,
    (_, { writer, ticket }) => [markOf(writer, ticket)],
  ],
};

export const TENANT_CHANGES = Object.values(STATEMENTS);

const write = (guards, ...names) => ({
  console: true,
  if: guards,
  do: [...names, "mark"].map((name) => ({ cypher: STATEMENTS[name][0] })),
});

export const NAMED_WRITES = {
  describe: write([], "describe"),
  open: write([{ some: FOLDER }], "describe", "file"),
  hold: write([{ some: `${PAIR} RETURN j` }, { none: `${TAKEN} RETURN h`, sees: "all" }], "hold"),
  release: write([{ some: `${TAKEN} RETURN h` }], "release"),
  swap: write([], "swap"),
  finish: write([{ some: FOLDER }], "finish"),
};

export function agentBody() {
  const [job, folder, bench] = [busyJob(), below(FOLDERS), below(BENCHES)];
  const [name, params] = pick([
    ["describe", { job, ...card() }],
    ["open", { job, folder, ...card() }],
    ["hold", { job, bench }],
    ["release", { bench }],
    ["swap", { job, other: busyJob() }],
    ["finish", { folder }],
  ]);
  return { name, params };
}

/** Plain changes, which count views, move rights about, and try to break each constraint. */
export function foremanBody() {
  const [id, folder, granted] = [busyJob(), 1 + below(FOLDERS - 1), right()];
  const job = ["Job", id];
  if (chance(0.7)) return { do: [{ put: job, add: { views: 1 + below(3) }, if_exists: true }] };
  const changes = pick([
    [{ link: granted }],
    [{ unlink: [granted[0], "MAY_SEE", null] }, { link: granted }],
    [{ unlink: [["Folder", folder], "UNDER", null] }, nesting(folder)],
    [{ unlink: [job, "FILED", null] }, filing(id)],
    [filing(id)],
    [{ delete: job }],
    [{ put: job, set: { ...card(), firm: pick(["acme", "bolt", null]), views: below(50) } }],
    [{ put: job, set: { points: pick([below(10), 2.5, "3"]) } }],
  ]);
  return { do: changes };
}

const words = (text) =>
  text
    .normalize("NFD")
    .replace(/\p{M}/gu, "")
    .toLowerCase()
    .match(/[\p{L}\p{N}]+/gu) ?? [];
const isFound = (text, typed) =>
  words(typed).every((start) => words(text).some((word) => word.startsWith(start)));

const ownFolders = (g) => g.out({ label: "Agent", id: g.auth.sub }, "MAY_SEE");

/** The id and the total views of each of these folders that has a job. */
const viewsOf = (g, folders) =>
  folders.flatMap(({ id }) => {
    const views = filedIn(g, id).map((j) => j.properties.views);
    return views.length ? [[id, views.reduce((a, b) => a + b)]] : [];
  });

export const TENANT_PANELS = {
  found: [
    "MATCH (j:Job) WHERE search(j.title, $me) RETURN j.id AS job, j.title AS title",
    (g, me) =>
      g
        .vertices("Job", (j) => isFound(j.properties.title, me))
        .map((j) => [j.id, j.properties.title])
        .sort(ascending),
  ],
  mostViewed: [
    `MATCH (j:Job)-[:FILED]->(:Folder) RETURN j.id AS job, j.code AS code
     ORDER BY j.views DESC, j.id LIMIT 5`,
    (g) => {
      const jobs = g.edges("FILED").map(({ from }) => g.vertex(from));
      return byMost("views", jobs)
        .slice(0, 5)
        .map((j) => [j.id, j.properties.code]);
    },
  ],
  bestOfMine: [
    `MATCH (:Agent {id: $auth.sub})-[:MAY_SEE]->(:Folder)<-[:FILED]-(j:Job) RETURN j.id AS job
     ORDER BY j.views DESC, j.id LIMIT 3`,
    (g) => {
      const jobs = ownFolders(g).flatMap(({ id }) => filedIn(g, id));
      return byMost("views", jobs)
        .slice(0, 3)
        .map((j) => [j.id]);
    },
  ],
  roundedViews: [
    "MATCH (f:Folder)<-[:FILED]-(j:Job) RETURN f.id AS folder, sum(j.views) / 20 AS scores",
    (g) => viewsOf(g, g.vertices("Folder")).map(([id, views]) => [id, Math.floor(views / 20)]),
  ],
  busiestFolders: [
    `MATCH (:Agent {id: $auth.sub})-[:MAY_SEE]->(f:Folder)<-[:FILED]-(j:Job)
     WITH f, sum(j.views) AS views RETURN f.id AS folder ORDER BY views DESC, folder LIMIT 2`,
    (g) =>
      viewsOf(g, ownFolders(g))
        .sort((a, b) => b[1] - a[1] || a[0] - b[0])
        .slice(0, 2)
        .map(([id]) => [id]),
  ],
  occupied: [
    "MATCH (b:Bench) OPTIONAL MATCH (b)<-[:HOLDS]-(j:Job) RETURN b.id AS bench, j.id AS job",
    (g) => g.vertices("Bench").map(({ id }) => [id, holders(g, id)[0]?.id ?? null]),
  ],
  page: [
    `MATCH (j:Job) WHERE j.points > $me OR (j.points = $me AND j.id > 3)
     RETURN j.points AS points, j.id AS job ORDER BY points, job LIMIT 6`,
    (g, me) =>
      g
        .vertices("Job", ({ id, properties: { points } }) => (points - me || id - 3) > 0)
        .map((j) => [j.properties.points, j.id])
        .sort((a, b) => a[0] - b[0] || a[1] - b[1])
        .slice(0, 6),
  ],
};

/** Agents ask for these by name, and send the text of the others. */
export const NAMED_PANELS = ["found", "bestOfMine", "roundedViews", "busiestFolders"];

export const NAMED_QUERIES = Object.fromEntries(
  NAMED_PANELS.map((name) => [name, { query: TENANT_PANELS[name][0] }]),
);

export const parameterOf = (panel) => (panel === "found" ? pick(TYPED) : below(10));
