// Nodes with a secret, and tokens for them.
const cp = require("node:child_process");
const crypto = require("node:crypto");
const { LAUNCHER, sleep, log, writeFile } = require("./harness");
const { cluster, jvm } = require("./nodes");
const { connect, settle, define } = require("./requests");

let secretFile;
function secretOption() {
  secretFile ??= writeFile("secret", crypto.randomBytes(32).toString("hex"));
  return ["--secret-file", secretFile];
}

const keys = {};
function keyOf(role) {
  const command = ["token", ...secretOption(), "--role", role, "--signing-key"];
  keys[role] ??= cp.execFileSync(LAUNCHER, command, { encoding: "utf8" }).trim();
  return keys[role];
}

/** The claim that makes a token expire after so many seconds. */
const expiresIn = (seconds) => ({ exp: Math.ceil(Date.now() / 1000) + seconds });

function token(role, sub = role, claims = {}, key = keyOf(role)) {
  const text = [{ alg: "HS256" }, { role, sub, ...expiresIn(3600), ...claims }]
    .map((part) => Buffer.from(JSON.stringify(part)).toString("base64url"))
    .join(".");
  return `${text}.${crypto.createHmac("sha256", key).update(text).digest("base64url")}`;
}

/** The settings of a node that has the secret and these options. Helpers that are given the node act as an admin. */
const secured = (...args) => ({ args: [...secretOption(), ...args], token: token("admin") });

const securedCluster = ({ heap = "1g", args = [], voters } = {}) =>
  cluster({ voters, java: jvm(heap), ...secured(...args) });

const signIn = (n, role, sub, claims) => connect(n.port, token(role, sub, claims));

/**
 * Whether a statement takes as much work when the console has saved the price 500, as Search 1, as when it has saved 501.
 * The console finds out by filling the rest of the commit's budget with a loop.
 */
async function workHidesPrice(n, client, cypher) {
  const filler = "RETURN reduce(s = 0, x IN range(1, $rounds) | s + 1)";
  await define(n, {
    save: { console: true, do: [{ cypher: "MERGE (s:Search {id: 1}) SET s.price = $price" }] },
    mark: { console: true, do: [{ cypher: filler }, { cypher }] },
  });
  async function fits(name, params) {
    await sleep(100);
    const answer = await settle(() => client.call(name, params));
    if (answer.code && answer.code !== "too_expensive") throw Error(JSON.stringify(answer));
    return !answer.code;
  }
  await fits("save", { price: 501 });
  let rounds = 0;
  for (let step = 1 << 19; step > 0; step >>= 1)
    if (await fits("mark", { rounds: rounds + step })) rounds += step;
  await fits("save", { price: 500 });
  const stillFits = await fits("mark", { rounds });
  log({ rounds, stillFits });
  return stillFits;
}

module.exports = { workHidesPrice, expiresIn, token, secured, securedCluster, signIn };
