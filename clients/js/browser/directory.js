// Usage: node directory.js NODE_URL PAGE_PORT OUT_FOLDER   Builds directory/ with Vite, and succeeds
// if its list stays whole while people come, go and move. The node must allow the page's origin.
import assert from "node:assert/strict";
import { setTimeout as sleep } from "node:timers/promises";
import { connect } from "../src/node.js";
import { withPage } from "./page.js";
import { serve } from "./serve.js";

const [node, port, outDir] = process.argv.slice(2);
const server = await serve("directory", port, outDir);
const client = connect(node);

const PEOPLE = 499;
const WORDS = Object.entries({
  Zoë: "zoe",
  Müller: "muller",
  Łukasz: "lukasz",
  ZOLA: "zola",
  Muñoz: "munoz",
});
function change(turn) {
  const person = ["Person", (turn * 37) % PEOPLE];
  const [first, last] = [turn, Math.floor(turn / 7)].map((n) => WORDS[n % WORDS.length]);
  const set = {
    name: `${first[0]} ${last[0]}`,
    plain: ` ${first[1]} ${last[1]}`,
    score: turn % 23,
  };
  return turn % 11 === 0 ? { delete: person } : { put: person, set };
}
await client.commit({ do: Array.from({ length: PEOPLE }, (_, turn) => change(turn)) });
let isDone = false;
const writing = (async () => {
  for (let turn = PEOPLE; !isDone; await sleep(5)) await client.commit({ do: [change(turn++)] });
})();
try {
  await withPage(`http://127.0.0.1:${port}/?node=${node}`, async (page) => {
    for (const typed of ["", "zo", "mul zoe"]) {
      await page.fill("input", "");
      await page.locator("input").pressSequentially(typed, { delay: 20 });
      await page.locator("#paged[aria-busy=false] li").first().waitFor();
      // It presses the button in every frame, until the list has no more.
      await page.waitForFunction(() => {
        const more = document.querySelector("button");
        more?.click();
        return !more;
      });
      const frames = await page.evaluate(() => globalThis.seen.frames);
      await page.waitForFunction((least) => globalThis.seen.frames > least, frames + 60);
    }
    const seen = await page.evaluate(() => globalThis.seen);
    assert.deepEqual(seen.faults.slice(0, 1), []);
    console.log(seen);
  });
} finally {
  isDone = true;
  await writing;
  client.close();
  await server.close();
}
