// Usage: node control-room.js PAGE_URL NODE_URL   Tries a demo that has just started.
import assert from "node:assert/strict";
import { connect, records } from "../src/node.js";
import { assertFits, LAPTOP, MARKUP, PHONE, scene, shows, withPage } from "./page.js";

const [pageUrl, nodeUrl] = process.argv.slice(2);
const client = connect(nodeUrl);
const write = (cypher) => client.commit({ do: [{ cypher }] });
const read = async (query) => records((await client.query({ rows: { query } })).members.rows);
const revision = async (page) => Number((await page.textContent("#revision")).replaceAll(",", ""));
const depot = (page, name) => page.locator("#places g", { hasText: name });

async function pick(page, button, choice) {
  await page.locator(button).click();
  await page.locator("#choices button", { hasText: choice }).click();
}

async function twoDesksCannotBookOneDriver(one, other) {
  const book = "#roster li:has-text('Relief 3') .book";
  await other.selectOption("#desk", { label: "4" });
  await Promise.all([pick(one, book, "8:00 to 12:00"), pick(other, book, "10:00 to 14:00")]);
  for (const page of [one, other]) await shows(page, "#notice", /booked from|Refused/);
  const won = /booked from/.test(await one.textContent("#notice"));
  const [winner, loser] = won ? [one, other] : [other, one];
  const [desk, hours] = won ? ["Desk 1", "8:00 to 12:00"] : ["Desk 4", "10:00 to 14:00"];
  await shows(loser, "#notice", `Refused: ${desk} already has Relief 3 from ${hours}.`);
  await shows(loser, ".day button", desk);
  assert.equal((await read("MATCH (:Driver {id: 'relief-3'})<--(s:Shift) RETURN s")).length, 1);
  await winner.click(".day button:has-text('Yours')");
  await loser.locator(".day button", { hasText: desk }).waitFor({ state: "detached" });
}

/** The demo's own writers never touch the loads and the trucks that this makes. */
async function aMoveIsRefusedInPlainWords(page) {
  await write(`MATCH (me:Dispatcher {id: 0}), (d:Depot {id: 5})
    UNWIND [[900001, 100], [900002, 30], [900003, 1]] AS each
    CREATE (me)-[:MANAGES]->(t:Truck {id: each[0], plate: 'T' + toString(each[0])}),
      (me)-[:OWNS]->(l:Load {id: each[0], pallets: each[1]})-[:ON]->(t), (l)-[:DUE_AT]->(d)`);
  const reassign = "#loads tr:has-text('L900002') button";
  await pick(page, reassign, "T900001");
  await shows(page, "#notice", "Refused: T900001 has no room for L900002");
  await pick(page, reassign, "T900003");
  await shows(page, "#notice", /L900002 moved to T900003 at revision/);
  await shows(page, "#trucks td", "L900002 L900003");
  await page.click(reassign);
  await write(`MATCH (l:Load {id: 900002})-[on:ON]->(), (t:Truck {id: 900001})
    DELETE on CREATE (l)-[:ON]->(t)`);
  await shows(page, "#choices button", "T900001 · 130 pallets");
  await page.click("#choices button:has-text('T900002')");
  await shows(page, "#notice", "Refused: L900002 is no longer on T900003.");
}

async function aDoubleTapChoosesNothing(open) {
  const phone = await open(PHONE, (fresh) => fresh.clock.install());
  await shows(phone, "#live", "live");
  const reassign = phone.locator("#loads tr:has-text('L900003') button");
  await reassign.scrollIntoViewIfNeeded();
  // With the clock stopped, the second tap comes at once however busy the machine is.
  await phone.clock.pauseAt(Date.now() + 60_000);
  await reassign.dispatchEvent("click");
  const { x, y } = await phone.locator("#choices button:enabled").first().boundingBox();
  await phone.touchscreen.tap(x + 10, y + 10);
  await phone.touchscreen.tap(x + 10, y + 10);
  assert.ok(await phone.isVisible("#choice"));
  assert.doesNotMatch(await phone.textContent("#notice"), /Waiting|L900003/);
  await phone.close();
}

async function aRepeatedEnterChoosesNothing(page) {
  await page.locator("#loads tr:has-text('L900003') button").focus();
  await page.keyboard.press("Enter");
  await page.keyboard.press("Enter");
  assert.ok(await page.isVisible("#choice"));
  await page.keyboard.press("Escape");
}

/** Notes each load and depot that has moved on the page between two updates. */
function watchForShifts() {
  let before = new Map();
  globalThis.shifted = [];
  new MutationObserver(() => {
    const list = document.querySelector("#loads .scroll");
    const parts = document.querySelectorAll("#loads tbody tr:not(.gone), #places g");
    const now = new Map(
      [...parts].map((part) => {
        const scrolled = scrollY + (list.contains(part) ? list.scrollTop : 0);
        const name = (part.cells?.[0] ?? part).textContent;
        return [name, Math.round(part.getBoundingClientRect().top + scrolled)];
      }),
    );
    for (const [name, top] of now) {
      if (Math.abs((before.get(name) ?? top) - top) > 1) globalThis.shifted.push(name);
    }
    before = now;
  }).observe(document.body, { subtree: true, childList: true });
}

async function eachTapClosesItsDepotAndChangesTheRoutes(phone) {
  await phone.locator("#depots").evaluate((map) => map.scrollIntoView());
  // A touch sees the new scroll position only once that has been drawn.
  await phone.tap("#depots h2");
  for (const { id, name } of await read("MATCH (d:Depot) RETURN d.id AS id, d.name AS name")) {
    const routes = await phone.textContent("#routes");
    const place = depot(phone, name);
    const { x, y, width, height } = await place.locator(id % 2 ? "circle" : "text").boundingBox();
    // A finger is some pixels off.
    await phone.touchscreen.tap(x + width / 2 + 8, y + height / 2 + (id % 4 < 2 ? 9 : -9));
    await shows(phone, "#notice", `${name} closed at revision`);
    await shows(phone, "#places .closed", name);
    assert.notEqual(await phone.textContent("#routes"), routes);
    await client.commit({ do: [{ put: ["Depot", id], set: { open: true } }] });
    await phone.locator("#places .closed").waitFor({ state: "detached" });
  }
  const { y, height } = await phone.locator("#notice").boundingBox();
  assert.ok(y >= 0 && y + height <= PHONE.viewport.height);
}

async function theRouteGoesRoundAClosedDepot(page) {
  const stops = async () => (await page.textContent("#route-text")).split(",")[0].split(" → ");
  const before = await stops();
  await depot(page, before[1]).focus();
  await page.keyboard.press("Space");
  await shows(page, "#places .closed", before[1]);
  const after = await stops();
  assert.deepEqual([after[0], after.at(-1)], [before[0], before.at(-1)]);
  assert.ok(!after.includes(before[1]));
  await page.keyboard.press("Enter");
  await page.locator("#places .closed").waitFor({ state: "detached" });
  assert.deepEqual(await stops(), before);

  await shows(page, "#legend", "closed");
  await page.locator("#places g").last().focus();
  await page.keyboard.press("Tab");
  assert.equal(await page.locator("#places g:focus").count(), 0);
}

async function theHeaderTellsTheTruthInBothTabs(page) {
  await client.commit({ do: [{ put: ["Depot", 1], set: { name: MARKUP } }] });
  await shows(page, "#places text", MARKUP);
  const inRoom = await revision(page);
  await page.click("#show-own");
  assert.ok((await revision(page)) >= inRoom);
  await shows(page, "#results td", "delivered");
  // This group hardly ever gets a push, so it is soon behind the other.
  await page.fill("#queries", "MATCH (d:Depot {id: 1}) RETURN d.name, 2.0");
  await page.click("#editor button");
  await shows(page, "#results td", MARKUP);
  assert.equal(await page.locator("#results td").last().textContent(), "2.0");
  assert.equal(await page.locator("#injected").count(), 0);
  await page.click("#show-room");
  await advances(page);
  const later = await revision(page);
  await page.click("#show-own");
  assert.ok((await revision(page)) >= later);
  await page.fill("#queries", "MATCH (d RETURN d");
  await page.click("#editor button");
  await shows(page, "#problem", "line 1");
  await shows(page, "#live", "stopped");
  await page.click("#show-room");
  await shows(page, "#live", "live");
}

async function theSearchIsLiveAndPaged(page) {
  await page.click("#show-search");
  await shows(page, "#shown", "the first");
  const first = await page.locator("#found tbody tr").count();
  await page.click("#more");
  await shows(page, "#shown", `the first ${first + 12} found`);
  // No answer can come within one task.
  const leftOver = await page.locator("#typed").evaluate((box) => {
    box.dispatchEvent(new Event("input"));
    return document.querySelectorAll("#found tbody tr").length;
  });
  assert.equal(leftOver, 0);
  await page.locator("#typed").pressSequentially("skoda lia");
  await shows(page, "#shown", /^0 found/);
  await client.commit({ do: [{ put: ["Truck", 900002], set: { model: "LIAZ Škoda" } }] });
  await shows(page, "#found td", "T900002");
  await page.click("#show-room");
  await shows(page, "#live", "live");
}

async function advances(page) {
  await page.waitForFunction(
    (least) => Number(document.getElementById("revision").textContent.replaceAll(",", "")) > least,
    (await revision(page)) + 100,
  );
}

/** Stands between a page and the nodes, and loses the messages whose `op` is in `lost`. */
async function anOutageMisleadsNobody(open) {
  let lost = [];
  const page = await open(LAPTOP, async (fresh) => {
    await fresh.clock.install();
    await fresh.routeWebSocket(/v1\/ws/, (socket) => {
      socket.connectToServer().onMessage((text) => {
        if (!lost.some((op) => text.includes(`"op":"${op}"`))) socket.send(text);
      });
    });
  });
  await shows(page, "#trucks td", "TW-1000");
  lost = ["committed"];
  await depot(page, "Dunport").click();
  await shows(page, "#places .closed", "Dunport");
  await page.clock.fastForward(31_000);
  await shows(page, "#notice", "the panels show whether the change was made");

  // So it is without a quorum: no node can start the other desk's group.
  await shows(page, "#live", "live");
  lost = ["snapshot", "delta"];
  await page.selectOption("#desk", { label: "2" });
  await shows(page, "#live", /updating/);
  assert.equal(await page.locator("#room td:visible, .day button:visible").count(), 0);
  await page.close();
}

async function aSmallPhoneShowsAllAndKeepsItsDesk(open) {
  const page = await open({ ...PHONE, viewport: { width: 320, height: 640 } });
  await shows(page, "#live", "live");
  await assertFits(page, "#pulse .figure");
  const [covers, colour] = await page.evaluate(() => {
    const [live, notice] = ["live", "notice"].map((id) => document.getElementById(id));
    document.getElementById("revision").textContent = "12,345,678";
    const [a, b] = [live, document.getElementById("desk")].map((e) => e.getBoundingClientRect());
    notice.toggleAttribute("data-flash", true);
    return [a.right > b.left && a.bottom > b.top, getComputedStyle(notice).backgroundColor];
  });
  assert.equal(covers, false);
  assert.match(colour, /^rgb\(/, "the page must not show through the notice");

  await page.selectOption("#desk", { label: "5" });
  await page.reload();
  await shows(page, "#live", "live");
  assert.equal(await page.locator("#desk option:checked").textContent(), "5");
  await page.close();
}

async function theNodeThatServesThePageCanBeKilled(page, other) {
  await page.locator("#nodes li", { hasText: "serves you" }).locator("button").click();
  await shows(page, "#notice", "Killed voter-");
  await shows(page, "#nodes .down", "down");
  await advances(page);
  await shows(page, "#notice", "Every node is back.");
  await other.click("#kill");
  await shows(page, "#nodes .down", "down");
  assert.notEqual(await page.textContent("#notice"), "Every node is back.");
  await advances(page);
  await shows(page, "#nodes .leader", "leader");
  await shows(page, "#live", "live");
}

await withPage(pageUrl, async (page, open) => {
  const [other, phone] = await Promise.all([open(), open(PHONE)]);
  for (const each of [page, other, phone]) await shows(each, "#live", "live");
  for (const each of [page, phone]) await each.evaluate(watchForShifts);
  await scene(twoDesksCannotBookOneDriver, page, other);
  await other.close();
  await scene(aMoveIsRefusedInPlainWords, page);
  await scene(aDoubleTapChoosesNothing, open);
  await scene(aRepeatedEnterChoosesNothing, page);
  await write("MATCH (l:Load {id: 900001}) DETACH DELETE l");
  await shows(page, "#loads .gone", "L900001");
  await scene(theRouteGoesRoundAClosedDepot, page);
  await scene(eachTapClosesItsDepotAndChangesTheRoutes, phone);
  for (const each of [page, phone]) {
    assert.deepEqual(await each.evaluate(() => globalThis.shifted), []);
    await assertFits(each, "#room .scroll, #pulse, #drivers");
  }
  await phone.close();
  await scene(theHeaderTellsTheTruthInBothTabs, page);
  await scene(theSearchIsLiveAndPaged, page);
  await scene(anOutageMisleadsNobody, open);
  await scene(aSmallPhoneShowsAllAndKeepsItsDesk, open);
  await scene(theNodeThatServesThePageCanBeKilled, page, await open());
  assert.match(await page.textContent("#torn"), /^0 of \d[\d,]+$/);
}).finally(() => client.close());
