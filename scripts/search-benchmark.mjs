// Usage: node search-benchmark.mjs NODE_URL [NAMES]   Fills an empty cluster with names, of which a few
// are far commoner than the rest, and times how long searches and pages take to open.
import { connect } from "../clients/js/src/node.js";

const [url, total = 5_000_000] = process.argv.slice(2);
const client = connect(url, { timeoutMs: 600_000 });
const BATCH = 20_000;
const SYLLABLES = [..."bdfghjklmnprstvz"].flatMap((first) =>
  [..."aeiouéü"].map((last) => first + last),
);

let seed = 1;
function random() {
  seed = (seed * 48_271) % 2_147_483_647;
  return seed / 2_147_483_647;
}

/** The commonest of so many words is about one in a hundred. */
function word(words, salt) {
  const code = Math.imul(Math.floor(12 * (words / 12) ** random()) + salt, 0x9e3779b1) >>> 0;
  const text = [0, 8, 16, 24]
    .slice(0, 3 + (code % 2))
    .map((shift) => SYLLABLES[(code >>> shift) % SYLLABLES.length])
    .join("");
  return text[0].toUpperCase() + text.slice(1);
}
const name = () => `${word(5000, 0)} ${word(500_000, 5000)}`;

const [[held]] = (await client.query({ n: { query: "MATCH (p:Person) RETURN count(p)" } })).members
  .n.rows;
for (let first = held; first < total; first += BATCH) {
  const person = (_, i) => ({
    put: ["Person", first + i],
    set: { name: name(), at: (first + i) >> 3 },
  });
  await client.commit({ do: Array.from({ length: BATCH }, person) });
}

/** A node keeps a closed view for a while, so each gets a parameter that no other has. */
function open(query, x) {
  const params = { x, unique: Math.random() };
  return new Promise((resolve, reject) => {
    const start = performance.now();
    const group = client.watch(
      { rows: { query, params } },
      () => {
        resolve(performance.now() - start);
        group.close();
      },
      reject,
    );
  });
}

async function time(title, condition, order, typed) {
  const query = `MATCH (p:Person) WHERE ${condition} RETURN p.id, p.name, $unique ORDER BY ${order} LIMIT 20`;
  const times = [];
  const first = await open(query, typed());
  for (const end = Date.now() + 5000; times.length < 500 && Date.now() < end; )
    times.push(await open(query, typed()));
  times.sort((a, b) => a - b);
  const [median, p90, p99] = [0.5, 0.9, 0.99].map((share) =>
    times[Math.floor(share * times.length)].toFixed(1),
  );
  console.log(
    `${title}: first ${first.toFixed(0)} ms, then median ${median}, p90 ${p90}, p99 ${p99} of ${times.length}`,
  );
}

const words = (letters) => () =>
  name()
    .split(" ")
    .map((each, i) => each.slice(0, letters[i]))
    .join(" ");
for (const letters of [
  [8, 8],
  [8, 3],
  [3, 3],
  [8, 1],
  [0, 8],
  [3, 0],
  [1, 0],
  [1, 1],
  [0, 0],
]) {
  await time(
    `words of up to ${letters.join(" and ")} letters`,
    "search(p.name, $x)",
    "p.name",
    words(letters),
  );
}
await time("in any case", "toLower(p.name) = toLower($x)", "p.name", name);
await time(
  "a start in any case",
  "toLower(p.name) STARTS WITH toLower($x)",
  "p.name",
  words([8, 3]),
);
for (const share of [0, 0.5, 0.99]) {
  const id = () => Math.floor((share + random() / 1000) * total);
  await time(`a page at ${share}`, "[p.at, p.id] > [$x / 8, $x]", "p.at, p.id", () => BigInt(id()));
}
client.close();
