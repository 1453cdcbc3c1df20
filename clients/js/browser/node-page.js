// Usage: node node-page.js NODE_URL TOKENS   Tries the page of a node that has the tenants' data.
// TOKENS is a JSON object with a token for each role, and a `brief` one that soon expires.
import assert from "node:assert/strict";
import { connect } from "../src/node.js";
import { assertFits, LAPTOP, MARKUP, PHONE, scene, shows, withPage } from "./page.js";

const url = process.argv[2];
const tokens = JSON.parse(process.argv[3]);
// Costs lists only the views of the page's own node.
const client = connect(url, { token: tokens.admin, followHints: false });

async function signIn(page, token) {
  await page.fill("#token", token);
  await page.click("#sign-in button");
}

async function watch(page, script, params = "") {
  await page.fill("#script", script);
  await page.fill("#params", params);
  await page.click("#editor .primary");
}

async function asAdmin(page) {
  await signIn(page, "not.a.token");
  await shows(page, "#refusal", /token/);
  await signIn(page, `Bearer ${tokens.admin}`);
  await shows(page, "#names li", /:Load2.*carrier/);

  // A click on a label watches it, and the rows follow commits.
  await page.click("#names button:has-text(':Load')");
  await shows(page, "#results td", "classified");
  await client.commit({ do: [{ put: ["Load", 3], set: { note: "new" } }] });
  await shows(page, "#results small", "3 rows");
  await page.click("#pause");
  await shows(page, "#live", "paused");
  const { revision } = await client.commit({ do: [{ delete: ["Load", 3] }] });
  await page.click("#pause");
  await shows(page, "#results small", "2 rows");
  await shows(page, "#live", "live");
  assert.ok(Number(await page.textContent("#revision")) >= revision);

  await watch(page, "RETURN $n / 2, $x / 2, ';' // ;\n; @all; // the end", '{"n": 3, "x": 3.0}');
  await shows(page, "#results tbody tr", /^11\.5;$/);
  await shows(page, "#results .source", "@all");
  await page.locator("#results h2 button").last().click();
  await shows(page, ".plan:visible", "Load");

  await page.click("nav >> text=Costs");
  await shows(page, "#shapes td", "MATCH (l:Load) RETURN l.id");
  await page.click("nav >> text=Nodes");
  await shows(page, "#cards li", /voter-1.*leader, ready \(this node\)/);
  await shows(page, "#cards li", /replica-1.*replica, ready/);
  await page.click("nav >> text=Queries");

  await watch(page, "MATCH (u:User) RETURN u, [date('2027-01-05'), 'a', null]");
  await shows(page, "#results tbody tr", '(:User {id: "ann"})[2027-01-05, "a", null]');

  // A notice goes when its name comes.
  await watch(page, "MATCH (l:Lead) RETURN l.id");
  await shows(page, ".notices", "No vertex has the label `Lead`; the nearest is `Load`.");
  const odd = `${MARKUP}\``;
  await client.commit({ do: [{ put: ["Lead", 1] }, { put: [odd, 1], set: { [odd]: odd } }] });
  await page.locator(".notices li").waitFor({ state: "detached" });

  await page.locator("#names button", { hasText: MARKUP }).click();
  await shows(page, "#results td", odd);
  await page.click("nav >> text=Costs");
  await shows(page, "#views td", MARKUP);
  await page.click("nav >> text=Queries");
  await watch(page, `MATCH (n:\`${MARKUP}\`) RETURN n`);
  await shows(page, ".notices", "<img");
  assert.equal(await page.locator("#injected").count(), 0);

  await watch(page, "RETURN 1; MATCH (n\nRETURN n");
  await shows(page, "#problem", /"Query 2": line 2, column 1.*\n\nRETURN n\n\^/);
  assert.ok(await page.isHidden("#live"));
  await watch(page, "RETURN 1", "{id: 1}");
  await shows(page, "#problem", "must be a JSON object");
  await watch(page, "MATCH (l:Load) RETURN 1 / (l.id - 1)");
  await shows(page, "#results .problem", "zero");

  await page.click("#sign-out");
  await shows(page, "#sign-in", "needs a token");
}

async function aQueryFromCostsKeepsItsParametersAndSparesOthers(page) {
  const query = "MATCH (l:Load {id: $id}) RETURN '$id of another', l.id / $k";
  const other = client.watch({ m: { query, params: { id: 1n, k: 2 } } }, () => {});
  await other.sync();
  await signIn(page, tokens.admin);
  await watch(page, "MATCH (l:Load {id: $id}) RETURN l.carrier, $own", '{"id": 2, "own": 7}');
  await shows(page, "#results tbody tr", /^dash7$/);
  await page.click("nav >> text=Costs");
  await page.locator("#views tr", { hasText: "of another" }).locator("button").first().click();
  await shows(page, "#results tbody tr", /^\$id of another0\.5$/);
  await shows(page, "#results tbody tr", /^dash7$/);
  other.close();
}

async function aSearchAdmitsThatNamesAreSampled(page) {
  const crowd = Array.from({ length: 3000 }, (_, id) => ({ put: ["Parcel", id] }));
  await client.commit({ do: crowd });
  await signIn(page, tokens.read);
  await shows(page, "#names button", ":Parcel");
  await page.fill("#filter", "Fragile");
  await shows(page, "#names .note", /No listed name matches.*sampled/);
}

async function aNodeThatHangsIsNotShownAsWell(page) {
  await signIn(page, tokens.admin);
  await page.click("nav >> text=Nodes");
  await shows(page, "#cards li", /replica-1.*replica, ready/);
  // The request neither ends nor times out, so only the page's own timer can give the warning.
  await page.evaluate(() => {
    globalThis.fetch = () => new Promise(() => {});
  });
  await shows(page, "#cards li", /voter-1.*does not answer/);
  assert.equal(await page.locator("#cards [data-health=well]").count(), 0);
  await page.click("#cards a:has-text('replica-1')", { trial: true });
}

async function aStringDoesNotPassForAnotherType(page) {
  await signIn(page, tokens.read);
  await watch(page, "RETURN 2, '2', null, 'null', 'two'");
  await shows(page, "#results tbody tr", /^2"2"null"null"two$/);
  const others = [
    "2027-01-05",
    "2027-01-05T08:00Z",
    "08:00",
    "P1D",
    "PT5M",
    "NaN",
    "-Infinity",
    "point({x: 1})",
    "(:Truck {id: 1})",
  ];
  const plain = ["Prague", "12 Main Street", "(none)"];
  await watch(page, `RETURN ${[...others, ...plain].map((text) => `'${text}'`)}`);
  await shows(page, "#results td", "Prague");
  assert.deepEqual(await page.locator("#results td").allTextContents(), [
    ...others.map((text) => `"${text}"`),
    ...plain,
  ]);
}

async function aMapDoesNotPassForAVertexOrAnEdge(page) {
  await client.commit({
    do: [{ cypher: "CREATE (a:Pier {id: 1})-[:FERRY]->(a), (a)-[:FERRY]->(a)" }],
  });
  await signIn(page, tokens.read);
  await watch(
    page,
    "MATCH (a:Pier)-[r]->() RETURN a, {label: 'Pier', id: 1, properties: {}}, {type: 'T', from: 1, to: 2, properties: {}}, r",
  );
  await shows(page, "#results td", "FERRY");
  const [vertex, likeVertex, likeEdge, edge, , , , parallel] = await page
    .locator("#results td")
    .allTextContents();
  assert.equal(vertex, "(:Pier {id: 1})");
  assert.equal(likeVertex, '{id: 1, label: "Pier", properties: {}}');
  assert.equal(likeEdge, '{from: 1, properties: {}, to: 2, type: "T"}');
  assert.match(edge, /^\(:Pier \{id: 1\}\)-\[:FERRY/);
  assert.notEqual(edge, parallel);
}

/** Takes from a page what older browsers lack for reading and writing a number's own digits. */
async function asOlderBrowser(page) {
  await page.addInitScript(() => {
    const { parse } = JSON;
    JSON.rawJSON = undefined;
    JSON.parse = (text, revive) => parse(text, revive && ((key, value) => revive(key, value)));
  });
}

async function aWholeDoubleDoesNotPassForAnInteger(page) {
  await signIn(page, tokens.read);
  await watch(page, `RETURN 2, 2.0, -0.0, 2.5, 1e10, 1e300, [1, 1.0], {a: 3.0}, 'a\\\\" 2.0'`);
  await page.locator("#results td").first().waitFor();
  assert.deepEqual(await page.locator("#results td").allTextContents(), [
    ...["2", "2.0", "-0.0", "2.5", "10000000000.0", "1e+300"],
    ...["[1, 1.0]", "{a: 3.0}", 'a\\" 2.0'],
  ]);

  // So long a push comes in parts.
  await watch(page, "RETURN [i IN range(100000, 140000) | toFloat(i)]");
  await shows(page, "#results td", "[100000.0, 100001.0");

  await client.commit({ do: [{ put: ["Gauge", 1], set: { level: 7n } }] });
  await watch(page, "MATCH (g:Gauge) RETURN g");
  await shows(page, "#results td", "(:Gauge {id: 1, level: 7})");
  await client.commit({ do: [{ put: ["Gauge", 1], set: { level: 7 } }] });
  await shows(page, "#results td", "(:Gauge {id: 1, level: 7.0})");
}

async function aNoticeGoesWithTheRowThatBeliesIt(open) {
  // With a status that never changes, only the row can make the page ask again.
  const page = await open(LAPTOP, freezeStatus);
  await signIn(page, tokens.read);
  await watch(page, "MATCH (l:Lode) RETURN l.id");
  await shows(page, ".notices", "No vertex has the label `Lode`");
  await client.commit({ do: [{ put: ["Lode", 1] }] });
  await page.locator(".notices li").waitFor({ state: "detached" });
  await page.unrouteAll({ behavior: "ignoreErrors" });
}

async function freezeStatus(page) {
  let status;
  await page.route(/v1\/status/, async (route) => {
    const response = await route.fetch();
    if (response.ok()) status ??= await response.text();
    await route.fulfill({ response, ...(status && { body: status }) });
  });
}

async function anOutageHidesNoNoticeAndEndsAPause(open) {
  let isDown = false;
  let hasRefusedNotices = false;
  const page = await open(LAPTOP, async (fresh) => {
    await fresh.routeWebSocket(/v1\/ws/, (socket) => {
      socket.connectToServer().onMessage((text) => isDown || socket.send(text));
    });
    await fresh.route(/v1\/notices/, (route) => {
      if (hasRefusedNotices) return route.continue();
      hasRefusedNotices = true;
      return route.abort();
    });
    // With a status that never changes, only the failure can make the page ask again.
    await freezeStatus(fresh);
  });
  await signIn(page, tokens.read);
  await shows(page, "#names button", ":Load");
  await watch(page, "MATCH (l:Lod) RETURN l.id");
  await shows(page, ".notices", "No vertex has the label `Lod`");
  await shows(page, "#live", "live");

  await page.click("#pause");
  isDown = true;
  await shows(page, "#live", "paused");
  await page.click("#pause");
  assert.notEqual(await page.textContent("#live"), "paused");
  await shows(page, "#live", "stale");
  await page.unrouteAll({ behavior: "ignoreErrors" });
}

async function asReaderOnAPhone(page) {
  await signIn(page, tokens.read);
  await page.tap("nav >> text=Schema");
  await assertFits(page, "#names");
  await page.tap("#names button:has-text(':Load')");
  await shows(page, "#results td", "classified");
  await assertFits(page, "#editor");
  await page.tap("nav >> text=Costs");
  await shows(page, "#costs-note", "the role admin");
  await page.tap("nav >> text=Nodes");
  await shows(page, "#cards li", "voter-1");
  await assertFits(page, "#cards li");
}

async function asMetrics(page) {
  await signIn(page, tokens.metrics);
  await watch(page, "RETURN 1");
  await shows(page, "#problem", /the role .*read.*yours has metrics/);
}

async function asConsole(page) {
  await signIn(page, tokens.console);
  await shows(page, "#names", "the role read");
  await watch(page, "MATCH (l:Lod) RETURN l");
  await shows(page, "#problem", "a console sends no query text");
  await watch(page, "@mine");
  await shows(page, "#results small", "1 row");
  await page.click("#results h2 button");
  await shows(page, ".plan", "the role read");
  await page.click("nav >> text=Costs");
  await shows(page, "#costs-note", "the role admin");
  await page.click("nav >> text=Nodes");
  await shows(page, "#nodes-note", "the role metrics");
  assert.doesNotMatch(await page.content(), /Load|carrier|classified|User|voter-1/);
}

await withPage(url, async (page, open) => {
  const strangers = [];
  page.on("request", (request) => request.url().startsWith(url) || strangers.push(request.url()));
  const expiring = await open();
  await signIn(expiring, tokens.brief);
  await scene(asAdmin, page);
  await scene(asReaderOnAPhone, await open(PHONE));
  await scene(asConsole, await open());
  await scene(asMetrics, await open());
  await scene(aQueryFromCostsKeepsItsParametersAndSparesOthers, await open(LAPTOP, asOlderBrowser));
  await scene(aSearchAdmitsThatNamesAreSampled, await open());
  await scene(aStringDoesNotPassForAnotherType, await open());
  await scene(aMapDoesNotPassForAVertexOrAnEdge, await open());
  await scene(aWholeDoubleDoesNotPassForAnInteger, await open());
  await scene(anOutageHidesNoNoticeAndEndsAPause, open);
  await scene(aNoticeGoesWithTheRowThatBeliesIt, open);
  await scene(aNodeThatHangsIsNotShownAsWell, await open());
  await shows(expiring, "#refusal", "expired");
  assert.doesNotMatch(await expiring.content(), /Load/);
  assert.deepEqual(strangers, []);
}).finally(() => client.close());
