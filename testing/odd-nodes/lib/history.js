// What happens in the cluster before the requests are sent. A late node has seen only the first half.
const { define, mustCommit } = require("../../known-issues/lib");

/** Each request is sent once with each tag, and writes only what has that tag in its name. */
const TAGS = ["lead", "odd"];

const tick = (by) => `MERGE (m:Mark {id: $id}) SET m.n = coalesce(m.n, 0) + ${by} RETURN m.n`;
const write = (by, more) => ({ do: [{ cypher: tick(by) }], ...more });

/** A commit that has applied, and that its writer sends again. */
const payment = (tag) => ({ name: "pay", params: { id: `pay ${tag}` }, writer: tag, seq: 1 });

async function firstHalf(leader) {
  await mustCommit(leader, [
    { put: ["Depot", 1], set: { open: true } },
    { put: ["Doc", 1], set: { owner: "ann" } },
    { put: ["Doc", 2], set: { owner: "bo" } },
    { put: ["Plate", 1], set: { code: "taken" } },
  ]);
  await define(leader, {
    owners: { label: "Doc", visible: true },
    marks: { label: "Mark", visible: true },
    rate: { query: "RETURN 1" },
    dropped: { query: "RETURN 1" },
    docs: { query: "MATCH (d:Doc) RETURN d.id ORDER BY d.id" },
    raise: write(1),
    retired: write(1),
    opened: write(1, { console: false }),
    closed: write(1, { console: true }),
    sign: {
      console: true,
      if: [{ some: "MATCH (d:Doc {id: 2}) RETURN d" }],
      do: [{ cypher: tick(1) }],
    },
  });
}

/** Gives the last revision. */
async function secondHalf(leader) {
  await mustCommit(leader, [
    { cypher: "CREATE CONSTRAINT FOR (p:Plate) REQUIRE p.code IS UNIQUE" },
  ]);
  await define(leader, { pay: write(1) });
  for (const tag of TAGS) await mustCommit(leader, undefined, payment(tag));
  await define(leader, {
    rate: { query: "RETURN 2" },
    dropped: null,
    added: { query: "RETURN 3" },
    raise: write(10),
    retired: null,
    pay: null,
    fresh: write(1),
    opened: write(1, { console: true }),
    closed: write(1, { console: false }),
    owners: { label: "Doc", visible: "this.owner = $auth.sub" },
  });
  return (await mustCommit(leader, [{ put: ["Depot", 1], set: { open: false } }])).revision;
}

module.exports = { TAGS, tick, payment, firstHalf, secondHalf };
