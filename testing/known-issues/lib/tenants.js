// Nodes with a secret, and tokens for them.
const cp = require("node:child_process");
const crypto = require("node:crypto");
const { LAUNCHER, writeFile } = require("./harness");
const { cluster, jvm } = require("./nodes");
const { connect } = require("./requests");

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

module.exports = { expiresIn, token, secured, securedCluster, signIn };
