// A `none` guard looks for a load with the caller's price, under a permission that fails for another tenant's loads. An index finds the loads,
// so the console gets guard_failed exactly if a hidden load has that price.
// Good: the answer doesn't depend on it. CONTROL=1 gives the hidden loads a carrier for which the permission is just false.
// Depends on timing.
const { accepts, codeOf, CONTROL, log, run, securedCluster, settle, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const backEnd = await signIn(node, "write");
  await backEnd.load(3000, (id) => ({
    put: ["Load", id],
    set: { carrier: CONTROL ? "acme" : 4711, price: 2 * id },
  }));
  const none =
    "MATCH (l:Load) WHERE toLower(l.carrier) = $auth.carrier AND l.price = $price RETURN l";
  if (
    !(await accepts(node, {
      offer: { console: true, if: [{ none }], do: [{ put: ["Offer", 1] }] },
    }))
  )
    return true;
  const bolt = await signIn(node, "console", "ann", { carrier: "bolt" });
  const offer = async (price) => codeOf(await settle(() => bolt.call("offer", { price })));
  const answers = { taken: await offer(500), free: await offer(501) };
  log(answers);
  return answers.taken === answers.free;
});
