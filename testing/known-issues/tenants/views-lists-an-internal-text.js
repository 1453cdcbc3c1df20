// For a console's view, `abreast views` prints an internal parameter with every policy. Right: it doesn't. CONTROL=1 watches as an admin.
const { CONTROL, abreast, define, run, securedCluster, signIn, until } = require("../lib");

run(async () => {
  const [n] = await securedCluster();
  await define(n, {
    beds: { label: "Bed", visible: "this.hospital = $auth.hospital" },
    board: { query: "MATCH (b:Bed {ward: $ward}) RETURN b.id" },
  });
  const c = await signIn(n, CONTROL ? "admin" : "console", "ann", { hospital: "RVI" });
  await c.watchNamed("board", { ward: 1 }).ready;
  const listing = async () => {
    const { text } = await abreast(n, "views");
    return text.includes('"ward"') && text;
  };
  return !(await until(listing, 60000, "the view to be listed")).includes("$policies");
});
