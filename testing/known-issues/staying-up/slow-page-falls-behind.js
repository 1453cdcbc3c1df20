// A React page in Chromium, as in docs/clients.md, needs 100 ms to draw a table whose rows change 30 times a second.
// The manual says that a slow console's pushes merge, and that a node leaves only half a second's worth plus 16 KiB on
// its way. But a browser answers the node's pings in its network process, 128 KiB or more ahead of the page. So no push
// merges: the page draws every one and falls further behind each second. A booking that the user makes at 30 s applies,
// but its answer waits behind those pushes, and has not come 40 s later. (The rows are rightly marked stale.)
// Good: the rows stay under 25 s old (16 KiB of these pushes take 10 s), and the commit is answered.
// CONTROL=1 changes the rows 5 times a second. NODE=1 has the same slow listener in Node, for comparison.
// Depends on timing.
const H = require("../lib/harness");
const { openPage, CLIENT } = require("../lib/page");
const CONTROL = H.E("CONTROL", 0);
const ROWS = 200;
const RATE = CONTROL ? 5 : 30;
const SECONDS = 70;
const DRAW_MS = 100;
const BOOK_AT_MS = 30000;
const QUERY = "MATCH (t:Truck) RETURN t.id AS id, t.seen AS seen ORDER BY id";
const PAGE = `
import { connect } from "abreast";
import { GroupProvider, useQuery } from "abreast/react";
import { useLayoutEffect } from "react";
import { createRoot } from "react-dom/client";
const client = connect("http://127.0.0.1:${H.PORT}"), say = (what) => console.log(JSON.stringify(what));
function Fleet() {
  const { rows, live } = useQuery("${QUERY}");
  for (const end = performance.now() + ${DRAW_MS}; performance.now() < end; ); // stands for a large table on a cheap computer
  useLayoutEffect(() => { if (rows) say({ seen: Math.max(...rows.map((row) => row.seen)), live }); });
  return <ul>{rows?.map((row) => <li key={row.id}>{row.id}: {row.seen}</li>)}</ul>;
}
createRoot(document.getElementById("root")).render(<GroupProvider client={client}><Fleet /></GroupProvider>);
onkeydown = () => client.commit({ do: [{ put: ["Booking", 1] }] }).then(() => "committed", (error) => error.code).then((booking) => say({ booking }));`;
const IN_NODE = `
import { connect } from "${CLIENT}/src/node.js";
const client = connect("http://127.0.0.1:${H.PORT}"), say = (what) => console.log(JSON.stringify(what));
client.watch({ m: { query: "${QUERY}" } }, ({ members, live }) => {
  for (const end = performance.now() + ${DRAW_MS}; performance.now() < end; );
  say({ seen: Math.max(...members.m.rows.map((row) => row[1])), live });
});
setTimeout(() => client.commit({ do: [{ put: ["Booking", 1] }] }).then(() => "committed", (error) => error.code).then((booking) => say({ booking })), ${BOOK_AT_MS});`;
H.run(async () => {
  await H.cluster({
    java: "-Xmx512m -XX:ActiveProcessorCount=4",
    args: ["--allow-origin", `http://127.0.0.1:${H.PORT + 10}`],
  });
  const c = await H.connect();
  await c.load(ROWS, (i) => ({ put: ["Truck", i], set: { seen: Date.now() } }));
  let shown;
  let booking = "no answer yet";
  let oldest = 0;
  let close;
  const hear = (line) => {
    if (line[0] === "{") {
      const x = JSON.parse(line);
      if (x.booking) booking = x.booking;
      else shown = x;
    }
  };
  if (H.E("NODE", 0)) {
    const p = H.cp.spawn(process.execPath, ["--input-type=module", "-e", IN_NODE], {
      stdio: ["ignore", "pipe", "inherit"],
    });
    require("node:readline").createInterface({ input: p.stdout }).on("line", hear);
    close = () => p.kill("SIGKILL");
  } else {
    const opened = await openPage(PAGE, H.PORT + 10);
    opened.page.on("console", (message) => hear(message.text()));
    await opened.go();
    setTimeout(() => opened.page.keyboard.press("b").catch(() => {}), BOOK_AT_MS);
    close = opened.close;
  }
  const ticker = setInterval(() => {
    oldest = Math.max(oldest, (Date.now() - shown.seen) / 1000);
    H.log(
      `the rows shown are ${((Date.now() - shown.seen) / 1000).toFixed(1)} s old, and ${shown.live ? "live" : "stale"}`,
    );
  }, 9900);
  await H.pump(c, RATE, SECONDS, () => [{ put: ["Truck", H.ri(ROWS)], set: { seen: Date.now() } }]);
  clearInterval(ticker);
  await close();
  const applied = (await c.read("MATCH (b:Booking) RETURN b.id")).length === 1;
  H.log(
    `the commit (${applied ? "applied" : "not applied"}): ${booking}; oldest rows shown: ${oldest.toFixed(0)} s`,
  );
  return oldest < 25 && booking === "committed";
});
