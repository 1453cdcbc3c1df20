// Twelve connections have 15 searches each, which a stream of bulk writes keeps late. Another client asks for a group on one vertex of another label.
// The node refuses it with `overloaded`, though it would take it if the same late groups were all on one connection.
// Good: the other client's groups are served. CONTROL=1 puts the 180 searches on one connection.
// Depends on timing.
const { connect, CONTROL, list, log, loneVoter, run, sleep, tally, within } = require("../lib");

run(async () => {
  await loneVoter("1g", { cores: 2 });
  const writer = await connect();
  const other = await connect();
  const owners = await Promise.all(list(CONTROL ? 1 : 12, () => connect()));
  const outcomes = [];
  const write = (k) =>
    writer.commit(
      list(4000, (i) => ({
        put: ["Note", i],
        set: { text: `note ${i} of round ${k} `.repeat(8) },
      })),
    );
  await writer.must([{ put: ["Note", 0], set: { text: "" } }]);
  await Promise.all(
    list(
      180,
      (i) =>
        owners[i % owners.length].watch("MATCH (n:Note) WHERE n.text =~ $pattern RETURN count(n)", {
          pattern: `.*e ${i}[0-9]* of round [0-9]*[13579].*`,
        }).ready,
    ),
  );
  for (let k = 0; k < 40; k++, await sleep(500)) {
    await write(k);
    const g = other.watch("MATCH (t:Truck {id: $k}) RETURN t", { k });
    outcomes.push(within(15, g.ready.finally(g.close)));
  }
  const counts = tally(await Promise.all(outcomes));
  log("the other client's groups got", counts);
  return !counts.overloaded;
});
