// An identity provider on loopback: its keys, its tokens, and a server for its key set whose behaviour can be changed.
const A = require("./tenants");
const http = require("node:http");
function key(kid) {
  const pair = A.crypto.generateKeyPairSync("rsa", { modulusLength: 2048 });
  const token = (sub = "ann") => {
    const signed = `${A.b64({ alg: "RS256", kid })}.${A.b64({ iss: "https://id.example", aud: "abreast", sub, exp: Math.floor(Date.now() / 1000) + 3600 })}`;
    return `${signed}.${A.crypto.sign("sha256", Buffer.from(signed), pair.privateKey).toString("base64url")}`;
  };
  return { jwk: { ...pair.publicKey.export({ format: "jwk" }), kid, use: "sig" }, token };
}
function serve(keys) {
  const provider = {
    keys,
    trouble: null,
    args: [
      "--jwks",
      `http://127.0.0.1:${A.PORT + 30}/keys`,
      "--issuer",
      "https://id.example",
      "--audience",
      "abreast",
    ],
  };
  http
    .createServer((_, answer) =>
      provider.trouble
        ? provider.trouble(answer)
        : answer.end(JSON.stringify({ keys: provider.keys })),
    )
    .listen(A.PORT + 30, "127.0.0.1");
  return provider;
}
module.exports = { key, serve };
