// Usage: node pages-on-a-node.js URL   Checks every state of a list of pages against a read at its revision.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { connect, records } from "../src/node.js";

const client = connect(process.argv[2]);
const rest = "RETURN m.at AS at, m.id AS id ORDER BY at, id LIMIT $limit";
const query = `MATCH (m:Note) WHERE ($after IS NULL OR [m.at, m.id] > $after)
  AND ($until IS NULL OR [m.at, m.id] <= $until) ${rest}`;
const options = { by: ["at", "id"], size: 5 };
const states = [];
const list = client.watchPages({ query }, options, (state) => states.push(state));

async function shows(count, hasMore) {
  for (
    let tries = 0;
    states.at(-1)?.rows.length !== count || states.at(-1).hasMore !== hasMore;
    tries++
  ) {
    assert.ok(tries < 3000, `it has ${states.at(-1)?.rows.length} rows, and not ${count}`);
    await sleep(10);
  }
}

/** A key survives the round trip only with all of its id's bits, and its time's nanoseconds. */
const FIRST_ID = 2n ** 60n;
let nextId = FIRST_ID;
function add(count, second) {
  const at = { $datetime: `2027-01-05T10:00:${second}.000000001Z` };
  return client.commit({
    do: Array.from({ length: count }, () => ({ put: ["Note", nextId++], set: { at } })),
  });
}

await shows(0, false);
await add(12, 30);
await shows(5, true);
list.loadMore();
list.loadMore();
await shows(10, true);
// The ends are pinned, so rows that come before them push none out.
while (states.at(-1).rows.length === 10) await add(1, 20);
// More rows than a page can have come at once. The list then lets its last pages go.
await add(11_000, 10);
await shows(52 * 5, true);
const later = Array.from(
  { length: Number(nextId - FIRST_ID) - 12 },
  (_, i) => nextId - BigInt(i + 1),
);
await client.commit({ do: later.map((id) => ({ delete: ["Note", id] })) });
await shows(5, true);
while (states.at(-1).hasMore) await sleep(10, list.loadMore());
await add(1, 40);
await shows(13, false);
list.close();

// Once the pinned pages that show are empty, the next one shows, with no further commit.
const again = client.watchPages({ query }, options, (state) => states.push(state));
await shows(5, true);
again.loadMore();
await shows(10, true);
while (states.at(-1).rows.length === 10) await add(1, 20);
await add(8, 50);
await client.commit({ do: [{ cypher: "MATCH (m:Note) WHERE m.at.second < 50 DELETE m" }] });
await shows(5, true);
again.close();

for (const { rows, hasMore, revision } of states) {
  const all = { query: `MATCH (m:Note) ${rest}`, params: { limit: rows.length + 1 } };
  const expected = records((await client.query({ all }, { at: revision })).members.all);
  assert.deepEqual(rows, expected.slice(0, rows.length));
  assert.equal(hasMore, expected.length > rows.length);
}

const failure = (member, given) =>
  new Promise((_, reject) => client.watchPages(member, given, () => {}, reject));
await assert.rejects(failure({ query: "RETURN 1" }, options), /must use \$after/);
await assert.rejects(failure({ query }, { by: ["when"] }), /must return the column "when"/);
await assert.rejects(failure({ query }, { by: ["at"] }), /two rows have the same key/);
for (const unordered of [
  "duration({seconds: m.id % 9})",
  "point({x: m.id % 9, y: 0})",
  "[m.none, m.id]",
  "m",
  "{id: m.id}",
]) {
  const member = { query: query.replaceAll("m.at", unordered) };
  await assert.rejects(failure(member, options), /"at" must not hold/);
}
await assert.rejects(failure({ query: `${query} (` }, options), { code: "bad_query" });

async function define(notes, status = 200) {
  const request = { method: "POST", body: JSON.stringify({ notes: { ...notes, console: false } }) };
  assert.equal((await fetch(`http://${process.argv[2]}/v1/definitions`, request)).status, status);
}
for (const capped of [{ query, params: { limit: 5 } }, { query: query.replace("$limit", "5") }]) {
  await define(capped);
  await client.commit({ do: [] });
  await assert.rejects(failure({ name: "notes" }, options), /must end with LIMIT \$limit/);
}
const backwards = query.replace("at, id", "at DESC, id DESC");
const cutBackwards = new Promise((_, reject) => {
  const cut = client.watchPages({ query: backwards }, options, () => cut.loadMore(), reject);
});
await assert.rejects(cutBackwards, /in its own order/);
const mixed = query.replaceAll("m.at", "CASE m.id % 2 WHEN 0 THEN 'even' ELSE 1 END");
await assert.rejects(failure({ query: mixed }, options), /values of one type/);

// No page has a row with a null key. The list notices, even if it is too expensive to watch uncut.
const costly = `MATCH (p:Person)
  WHERE ($after IS NULL OR [p.city, p.rank] > $after) AND ($until IS NULL OR [p.city, p.rank] <= $until)
  WITH p ORDER BY p.city, p.rank LIMIT $limit
  RETURN p.city AS city, p.rank AS rank, reduce(s = 0, i IN range(1, $work) | s + i * p.id) AS score
  ORDER BY city, rank LIMIT $limit`;
const person = (i) => ({ put: ["Person", i], set: { city: i < 800 ? "A" : "B", rank: i } });
await client.commit({ do: Array.from({ length: 1000 }, (_, i) => person(i)) });
for (const work of [1n, 30_000n]) {
  let latest;
  const people = client.watchPages(
    { query: costly, params: { work } },
    { by: ["city", "rank"], size: 50 },
    (state) => {
      latest = state;
      people.loadMore();
    },
    (error) => {
      latest = error;
    },
  );
  while (!latest?.code && latest?.hasMore !== false) await sleep(10);
  assert.equal(latest.rows?.length, 1000);
  await client.commit({ do: [{ put: ["Person", 700], set: { rank: null } }] });
  while (latest.rows?.length === 1000) await sleep(10);
  assert.equal(latest.code, "bad_request");
  await client.commit({ do: [person(700)] });
}

// With sortsAfter, every key has its page. A named list in any other spelling is checked, or fails.
const rankOf = (i) => (i % 100 === 0 ? null : i % 100 === 1 ? `r${i}` : i % 300);
await client.commit({
  do: Array.from({ length: 1000 }, (_, i) => ({ put: ["Person", i], set: { rank: rankOf(i) } })),
});
const ranked = (after, until, way = "") => `MATCH (p:Person)
  WHERE ($after IS NULL OR ${after.replace("KEY", "[p.rank, p.id]")})
    AND ($until IS NULL OR ${until.replace("KEY", "[p.rank, p.id]")})
  WITH p ORDER BY p.rank ${way}, p.id ${way} LIMIT $limit
  RETURN p.rank AS rank, p.id AS id, reduce(s = 0, i IN range(1, $work) | s + i * p.id) AS score
  ORDER BY rank ${way}, id ${way} LIMIT $limit`;
const byHand = "sortsAfter(p.rank, $after[0]) OR (p.rank = $after[0] AND p.id > $after[1])";
for (const [text, isTotal] of [
  [ranked("sortsAfter(KEY, $after)", "NOT sortsAfter(KEY, $until)"), true],
  [ranked("sortsAfter($after, KEY)", "NOT sortsAfter($until, KEY)", "DESC"), true],
  [ranked("KEY > $after", "KEY <= $until"), false],
  [ranked("KEY > $after", "NOT sortsAfter(KEY, $until)"), false],
  [ranked(byHand, "NOT sortsAfter(KEY, $until)"), false],
]) {
  // A node refuses to define a list that gives sortsAfter two different keys.
  const hasName = !text.includes(byHand);
  await define({ query: text }, hasName ? 200 : 400);
  const all = { query: text, params: { after: null, until: null, limit: 1000, work: 1n } };
  const expected = records((await client.query({ all })).members.all).map(({ id }) => id);
  for (const member of [
    { query: text, params: { work: 1n } },
    ...(hasName ? [{ name: "notes", params: { work: 30_000n } }] : []),
  ]) {
    let people;
    const end = await new Promise((resolve) => {
      const onState = (state) => (state.hasMore ? people.loadMore() : resolve(state));
      people = client.watchPages(member, { by: ["rank", "id"], size: 50 }, onState, resolve);
    });
    people.close();
    assert.deepEqual(
      end.code ?? end.rows.map(({ id }) => id),
      isTotal ? expected : "bad_request",
      text,
    );
  }
}

// A list starts again when its keys get another type, and when they get the opposite order.
await add(10, 55);
await define({ query });
const named = client.watchPages({ name: "notes" }, options, (state) => states.push(state));
const asText = query.replaceAll("m.at", "toString(m.at)");
const falling = asText
  .replace("> $after", "< $after")
  .replace("<= $until", ">= $until")
  .replace("at, id", "at DESC, id DESC");
for (const next of [asText, falling]) {
  while (states.at(-1).rows.length < 18) await sleep(10, named.loadMore());
  await define({ query: next });
  await shows(5, true);
}
client.close();
