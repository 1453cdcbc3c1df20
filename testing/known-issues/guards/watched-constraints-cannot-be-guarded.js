// SHOW CONSTRAINTS can be watched, and the manual says that any such query can be a guard. An unchanged guard on it is refused as unsupported, though its rows are the same.
// Good: the commit applies. With CONTROL=1 the member is another query with no rows.
const crypto = require("node:crypto");
const { connect, CONTROL, log, loneVoter, run, settle } = require("../lib");

run(async () => {
  await loneVoter("512m");
  const writer = await connect();
  const query = CONTROL ? "MATCH (d:Depot) RETURN d" : "SHOW CONSTRAINTS";
  const shown = await writer.watch(query).ready;
  if (shown.rows?.m.length !== 0) throw Error(JSON.stringify(shown));
  const answer = await settle(() =>
    writer.commit([{ put: ["Done", 1] }], {
      if: [
        {
          unchanged: query,
          member: "m",
          digest: crypto.createHash("sha256").update("[]").digest("hex"),
        },
      ],
    }),
  );
  log("the commit got", answer);
  return answer.op === "committed";
});
