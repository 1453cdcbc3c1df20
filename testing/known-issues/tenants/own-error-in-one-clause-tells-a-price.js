// All permissions are first, in one clause. One fails for a colleague's load, whose `tags` is a number, exactly if that load passes the filter.
// Good: `define` refuses the form, or no answer depends on the hidden price. CONTROL=1 hides the load by a policy. RELEASE=0.9.1 runs that release.
const H = require("../lib");

const OWN = "MATCH (l:Load {carrier: $auth.carrier})";
/** Each form, and its parameters for asking whether the price is over x. */
const FORMS = [
  [
    `${OWN} WHERE (l.owner = $auth.sub OR size(l.tags) > 0) AND l.price > $least`,
    (x) => ({ least: x }),
  ],
];

H.run(async () => {
  const version = process.env.RELEASE;
  const launcher = version ? H.release(version) : H.LAUNCHER;
  const node = H.startNode(0, [0], { java: H.jvm("1g"), launcher, ...H.secured() });
  await H.mustBeReady([node]);
  await H.mustCommit(node, [
    {
      cypher: `CREATE (:User {id: 'ann', carrier: 'bolt', dept: 'x'}), (:Court {id: 1})-[:SEALS]->
        (:Load {id: 1, carrier: 'bolt', dept: 'y', owner: 'bob', code: 'secret', kind: 'a', tags: 0, price: 737})-[:AT]->(:Depot {id: 1})`,
    },
  ]);
  if (H.CONTROL)
    await H.define(node, { loads: { label: "Load", visible: "this.owner = $auth.sub" } });
  const ann = await H.signIn(node, "console", "ann", { carrier: "bolt", dept: "x", admin: false });
  let isGood = true;
  for (const [clauses, paramsFor] of FORMS) {
    if (!(await H.accepts(node, { find: { query: `${clauses} RETURN 1` } }))) continue;
    const ask = async (x) => {
      const answer = await H.settle(() => ann.readNamed("find", paramsFor(x)));
      if (answer.length) throw Error(`the load is not hidden from ${clauses}`);
      return H.codeOf(answer);
    };
    const ifOver = await ask(0);
    let price = 0;
    for (let step = 512; step > 0; step >>= 1)
      if ((await ask(price + step - 1)) === ifOver) price += step;
    H.log(price === 737 ? "TELLS 737:" : "tells nothing:", clauses);
    isGood &&= price !== 737;
  }
  return isGood;
});
