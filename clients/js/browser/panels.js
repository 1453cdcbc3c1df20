// Usage: node panels.js NODE_URL PAGE_PORT OUT_FOLDER   Builds panels/ with Vite, and succeeds if its
// components always show one revision while commits land. The node must allow the page's origin.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";

import { connect } from "../src/node.js";
import { withPage } from "./page.js";
import { serve } from "./serve.js";

const [node, port, outDir] = process.argv.slice(2);
const server = await serve("panels", port, outDir);

const client = connect(node);
const addOne = (id) => ({
  do: [
    ["Bin", id],
    ["Total", 1],
  ].map((put) => ({ put, add: { n: 1 } })),
});
await client.commit(addOne(0));
let isDone = false;
const writing = (async () => {
  for (let i = 0; !isDone; await sleep(5)) await client.commit(addOne(i++ % 100));
})();
try {
  await withPage(`http://127.0.0.1:${port}/?node=${node}`, async (page) => {
    await page.waitForFunction(() => {
      const { revisions, mostPanels, refusals } = globalThis.seen ?? {};
      return revisions > 300 && mostPanels > 80 && refusals > 0;
    });
    const seen = await page.evaluate(() => globalThis.seen);
    assert.deepEqual(seen.faults, []);
    console.log(seen);
  });
} finally {
  isDone = true;
  await writing;
  client.close();
  await server.close();
}
