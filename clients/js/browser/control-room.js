// Usage: node control-room.js PAGE_URL NODE_URL [SCREENSHOT_FOLDER]   Tries a running demo.
import assert from "node:assert/strict";
import { connect } from "../src/node.js";
import { withPage } from "./page.js";

const [pageUrl, nodeUrl, screenshots] = process.argv.slice(2);
const MARKUP = '<img src="x" id="injected">';

await withPage(pageUrl, async (page) => {
  const shows = (selector, hasText) => page.locator(selector, { hasText }).first().waitFor();
  const revision = async () => Number((await page.textContent("#revision")).replaceAll(",", ""));
  const shoot = (name) => screenshots && page.screenshot({ path: `${screenshots}/${name}.png` });
  await shows("#live", "live");

  // The writers may move the same load first, and then the guard refuses.
  await page.locator("#loads button").last().hover();
  await shows("#live", "held");
  await page.locator("#loads button").last().click();
  await page.locator("#choices button:enabled").first().click();
  await shows("#notice", /moved to TW-\d+ at revision|Nothing was changed: someone else/);
  await page.hover("h1");
  await shows("#torn", /of \d\d/);
  await shoot("control-room");

  await shows("#reroutes td", "Mainland hub");
  await shows("#route-text", "minutes");
  await page.locator("#places g").first().focus();
  await page.keyboard.press("Tab");
  await page.locator("#places g:nth-child(2):focus").waitFor();
  await page.locator("#places g", { hasText: "Mainland hub" }).locator("circle").click();
  await shows("#places .closed", "Mainland hub");
  assert.doesNotMatch(await page.textContent("#reroutes"), /Mainland hub/);
  assert.doesNotMatch(await page.textContent("#route-text"), /Mainland hub/);

  await page.selectOption("#desk", { value: "3" });
  await shows("#trucks td", "TW-1024");

  await page.click("#kill");
  await shows("#nodes .down", "down");
  await shoot("leader-killed");
  const before = await revision();
  await page.locator("#nodes .down").waitFor({ state: "detached" });
  await shows("#nodes .leader", "leader");
  await shows("#live", "live");
  await page.waitForFunction(
    (least) => Number(document.getElementById("revision").textContent.replaceAll(",", "")) > least,
    before + 100,
  );
  assert.match(await page.textContent("#torn"), /^0 of/);

  const client = connect(nodeUrl);
  await client.commit({ do: [{ put: ["Depot", 1], set: { name: MARKUP } }] });
  client.close();
  await shows("#places text", MARKUP);

  const last = await revision();
  await page.click("#show-own");
  assert.ok((await revision()) >= last);
  await shows("#results td", "delivered");
  await shoot("own-queries");
  await page.fill("#queries", "MATCH (d:Depot {id: 1}) RETURN d.name");
  await page.click("#editor button");
  await shows("#results td", MARKUP);
  assert.equal(await page.locator("#injected").count(), 0);
  await page.fill("#queries", "MATCH (d RETURN d");
  await page.click("#editor button");
  await shows("#problem", "line 1");
  await shows("#live", "stopped");
});
