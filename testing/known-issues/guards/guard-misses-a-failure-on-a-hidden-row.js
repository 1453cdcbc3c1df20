// An unmarked guard needs a visible shift, and divides by zero for one with the same start. Another carrier's shift is hidden from it, so a truck is booked twice.
// Right: `define` refuses the guard, or the second booking is refused. CONTROL=1 marks the guard.
const { CONTROL, define, log, read, run, securedCluster, signIn } = require("../lib");

run(async () => {
  const [node] = await securedCluster();
  const shifts = "(:Shift {start: 1, carrier: 'acme'}), (:Shift {start: 8, carrier: 'bolt'})";
  const writer = await signIn(node, "admin");
  await writer.ask({ op: "commit", do: [{ cypher: `CREATE ${shifts}` }] });
  const some = "MATCH (s:Shift) RETURN 1 / (s.start - $start)";
  const refusal = await define(node, {
    shifts: { label: "Shift", visible: "this.carrier = $auth.carrier" },
    book: {
      console: true,
      types: { start: "INTEGER" },
      if: [CONTROL ? { some, sees: "all" } : { some }],
      do: [{ cypher: "CREATE (:Shift {start: $start, carrier: $auth.carrier})" }],
    },
  }).catch((error) => error);
  if (refusal?.message.includes("hides a row")) return true;
  if (refusal) throw refusal;
  const bob = await signIn(node, "console", "bob", { carrier: "acme" });
  log(await bob.call("book", { start: 8 }));
  const [[booked]] = (await read(node, "MATCH (s:Shift {start: 8}) RETURN count(s)")).rows;
  return booked === 1;
});
