// A user sees the invoices of its own firm, and may not change that firm. A named write patches the user, and then reads invoices.
// A console patches in another firm. The commit is refused, but its read has run on that firm's invoices, and the code tells whether one failed it.
// Good: the answers don't depend on the hidden sum. CONTROL=1 patches another property.
const { CONTROL, run, log, securedCluster, signIn, define, codeOf } = require("../lib");

const HIDDEN = 555;

run(async () => {
  const [node] = await securedCluster();
  const admin = await signIn(node, "admin");
  await admin.must([
    { put: ["User", "ann"], set: { firm: "bolt" } },
    { put: ["Invoice", 1], set: { firm: "acme", sum: HIDDEN } },
  ]);
  await define(node, {
    users: {
      label: "User",
      visible: "this.id = $auth.sub",
      writable: "this.id = $auth.sub AND this.firm = $auth.firm",
    },
    invoices: { label: "Invoice", visible: "EXISTS { (:User {id: $auth.sub, firm: this.firm}) }" },
    save: {
      console: true,
      do: [
        { cypher: "MATCH (u:User {id: $auth.sub}) SET u += $patch" },
        { cypher: "MATCH (i:Invoice) WHERE i.sum > $least RETURN i.sum * $rate" },
      ],
    },
  });
  const ann = await signIn(node, "console", "ann", { firm: "bolt" });
  const patch = CONTROL ? { name: "acme" } : { firm: "acme" };
  const codeAbove = async (least) => codeOf(await ann.call("save", { patch, least, rate: "x" }));
  const codes = [await codeAbove(HIDDEN - 1), await codeAbove(HIDDEN)];
  log(codes);
  return codes[0] === codes[1];
});
