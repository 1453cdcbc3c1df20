// What these scripts share: nodes with a secret, tokens for them, and a raw client that sends one.
const H = require("./harness");
const crypto = require("node:crypto");
const SECRET = crypto.randomBytes(32).toString("hex");
const home = H.fs.mkdtempSync(H.path.join(H.os.tmpdir(), "abreast-keys-"));
const secretFile = H.path.join(home, "secret");
H.fs.writeFileSync(secretFile, SECRET, { mode: 0o600 });
H.cleanups.push(() => H.fs.rmSync(home, { recursive: true, force: true }));
const keys = {};
const b64 = (x) => Buffer.from(typeof x === "string" ? x : JSON.stringify(x)).toString("base64url");
const keyOf = (role) =>
  (keys[role] ??= H.cp
    .execFileSync(H.LAUNCHER, [
      "token",
      "--secret-file",
      secretFile,
      "--role",
      role,
      "--signing-key",
    ])
    .toString()
    .trim());
const sign = (key, payload, header = { alg: "HS256" }) => {
  const s = `${b64(header)}.${b64(payload)}`;
  return `${s}.${crypto.createHmac("sha256", key).update(s).digest("base64url")}`;
};
const token = (role, sub = role, claims = {}) =>
  sign(keyOf(role), { role, sub, exp: Math.floor(Date.now() / 1000) + 3600, ...claims });
const cluster = ({ heap = "1g", args = [], ...rest } = {}) =>
  H.cluster({
    java: `-Xmx${heap} -XX:ActiveProcessorCount=4`,
    args: ["--secret-file", secretFile, ...args],
    ...rest,
  });
async function http(node, tok, route, body, method) {
  const r = await fetch(node.url + route, {
    method: method ?? (body === undefined ? "GET" : "POST"),
    headers: tok ? { authorization: `Bearer ${tok}` } : {},
    body: typeof body === "object" ? JSON.stringify(body) : body,
    signal: AbortSignal.timeout(30000),
  });
  const text = await r.text();
  try {
    return { status: r.status, ...JSON.parse(text) };
  } catch {
    return { status: r.status, text };
  }
}
async function define(node, names) {
  for (let i = 0; ; i++) {
    const r = await http(node, token("admin"), "/v1/definitions", names);
    if (r.status === 200) return r;
    if (i === 40 || !["unsupported", "unavailable"].includes(r.code))
      throw Error(JSON.stringify(r));
    await H.sleep(250);
  }
}
// `ask` gives the first answer with its id, besides "subscribed" and "lagging". `on` gets every message.
async function connect(node, tok) {
  const ws = new H.WebSocket(`${node.url.replace("http", "ws")}/v1/ws`, { maxPayload: 1 << 27 });
  const waits = new Map();
  let id = 0;
  const c = {
    ws,
    closed: false,
    on: null,
    send: (o) => c.closed || ws.send(typeof o === "string" ? o : JSON.stringify(o)),
    nextId: () => ++id,
  };
  c.ask = (o) =>
    new Promise((r) => {
      if (c.closed) return r({ op: "error", code: "closed" });
      waits.set(++id, r);
      c.send({ ...o, id });
    });
  c.must = async (d) => {
    const r = await c.ask({ op: "commit", do: d });
    if (r.op !== "committed") throw Error(JSON.stringify(r));
    return r;
  };
  c.call = (name, params, x) => c.ask({ op: "commit", name, params, ...x });
  c.read = async (name, params) => {
    const r = await c.ask({ op: "query", members: { m: { name, params } } });
    return r.members?.m.rows ?? r.members?.m.error ?? r;
  };
  ws.on("error", () => {});
  ws.on("open", () => c.send({ op: "auth", token: tok }));
  ws.on("close", () => {
    c.closed = true;
    for (const w of waits.values()) w({ op: "error", code: "closed" });
  });
  c.hello = await new Promise((ok) => {
    ws.once("message", (b) => ok(JSON.parse(b)));
    ws.once("close", () => ok({ op: "closed" }));
  });
  ws.on("message", (b) => {
    const m = JSON.parse(b);
    c.on?.(m);
    if (m.op !== "subscribed" && m.op !== "lagging") {
      waits.get(m.id)?.(m);
      waits.delete(m.id);
    }
  });
  return c;
}
// Finds the lowest number up to 1,024 for which `ask` gives none of these error codes. Any other error breaks the scene.
async function bisect(codes, ask) {
  let [low, high] = [0, 1024];
  while (low < high) {
    const middle = (low + high) >> 1;
    const answer = await ask(middle);
    if (answer.code === "overloaded") await H.sleep(100);
    else if (codes.includes(answer.code)) low = middle + 1;
    else if (answer.code) throw Error(JSON.stringify(answer));
    else high = middle;
  }
  return low;
}
const count = (list) =>
  list.reduce((n, k) => {
    n[k] = (n[k] ?? 0) + 1;
    return n;
  }, {});
module.exports = {
  ...H,
  crypto,
  home,
  secretFile,
  b64,
  keyOf,
  sign,
  token,
  cluster,
  http,
  define,
  connect,
  bisect,
  count,
  CONTROL: !!H.E("CONTROL", 0),
};
