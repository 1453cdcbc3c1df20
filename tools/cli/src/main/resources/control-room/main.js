/** @import { GroupState } from "../page/abreast/index.js" */
import { connect } from "../page/abreast/index.js";
import { byId, element, keyedList, showStatus } from "../page/dom.js";
import { openSocket } from "../page/doubles.js";
import { beginOutage, endOutage, notifyOfOutage } from "./notice.js";
import { startOwnQueries } from "./own.js";
import { startRoom } from "./room.js";
import { startSearch } from "./search.js";

/** @typedef {{ name: string, url: string, role: string, ready: boolean, revision: number }} NodeCard */

/** @typedef {Omit<GroupState, "members">} State */

const TABS = ["room", "search", "own"];
const POLL_MS = 400;
const RATE_WINDOW_MS = 3000;

/** @returns {Promise<NodeCard[]>} */
const fetchNodes = async () => (await fetch("nodes")).json();

const urls = (await fetchNodes()).map(({ url }) => url);
const client = connect(urls);

/** The visitor's own queries are shown as text, so their client keeps 2.0 apart from 2. */
const ownClient = connect(urls, { openSocket });

/** @type {Map<string, State>} */
const states = new Map();
/** @type {State[]} */
let recent = [];
let tab = "room";
let shownRevision = 0;
let hasStopped = false;
let kills = 0;
let nodesDown = 0;

/**
 * @param {string} source the tab whose group this is
 * @param {State | string} state or why the tab has none that is up to date
 */
function onState(source, state) {
  if (typeof state === "string") {
    states.delete(source);
    if (source === tab) showStatus(state);
    return;
  }
  const isNew = state.revision !== states.get(source)?.revision;
  states.set(source, state);
  if (source !== tab) return;
  showRevision(state);
  if (!isNew) return;
  byId("lag").textContent = `${Math.max(0, Date.now() - state.time)} ms`;
  recent = [...recent.filter(({ time }) => time > state.time - RATE_WINDOW_MS), state];
  const { revision, time } = recent[0] ?? state;
  if (state.time - time >= RATE_WINDOW_MS / 4) {
    const rate = ((state.revision - revision) * 1000) / (state.time - time);
    byId("rate").textContent = Math.round(rate).toLocaleString("en");
  }
}

/** @param {State} state */
function showRevision({ revision, live, staleReason }) {
  if (revision < shownRevision) {
    showStatus("updating");
    return;
  }
  shownRevision = revision;
  byId("revision").textContent = revision.toLocaleString("en");
  showStatus(live ? "live" : "stale", staleReason ?? "");
}

/** @param {string} name */
function showTab(name) {
  tab = document.body.dataset.tab = name;
  for (const each of TABS) byId(`show-${each}`).ariaPressed = String(each === name);
  const state = states.get(name);
  if (state) showRevision(state);
  else showStatus("stopped");
  // A group that fails says so itself.
  syncs
    .get(name)?.(shownRevision)
    ?.catch(() => {});
}

/**
 * @param {string} which a node's name, or "leader"
 * @param {MouseEvent} click the second of a double click would only be refused
 */
async function kill(which, click) {
  if (click.detail > 1) return;
  // If the demo has stopped, the next poll says so.
  const answer = await fetch(`kill?${which}`, { method: "POST" }).catch(() => null);
  if (answer) notifyOfOutage(await answer.text());
  kills++;
}

const showNodes = keyedList(
  byId("nodes"),
  (/** @type {NodeCard} */ { name }) => name,
  () => {
    const card = element("li");
    const link = card.appendChild(element("a"));
    const detail = card.appendChild(element("span"));
    const button = card.appendChild(element("button", "Kill", "danger"));
    return [
      card,
      ({ name, url, role, ready }) => {
        const doing = ready || role === "down" ? role : "not ready";
        card.className = `dot ${doing.replace(" ", "-")}`;
        if (link.textContent !== name) {
          Object.assign(link, { textContent: name, href: url, target: "_blank" });
          link.title = `Open the page of ${name}`;
          button.ariaLabel = `Kill ${name}`;
          button.onclick = (click) => kill(name, click);
        }
        detail.textContent =
          url === (tab === "own" ? ownClient : client).node ? `${doing} · serves you` : doing;
      },
    ];
  },
);

async function pollNodes() {
  const known = kills;
  const nodes = await fetchNodes().catch(() => null);
  if (nodes) showNodes(nodes);
  else if (!hasStopped) notifyOfOutage("The demo has stopped.");
  hasStopped = !nodes;
  // An answer from before a kill doesn't show that its node is back.
  if (known === kills && nodes?.every(({ ready }) => ready)) endOutage();
  const down = nodes?.filter(({ role }) => role === "down").length ?? 0;
  if (nodes?.some(({ ready }) => !ready)) beginOutage(down > nodesDown);
  nodesDown = down;
  setTimeout(pollNodes, POLL_MS);
}

byId("kill").onclick = (click) => kill("leader", click);
for (const name of TABS) byId(`show-${name}`).onclick = () => showTab(name);
startSearch(client, (state) => onState("search", state));
const syncs = new Map([
  ["room", startRoom(client, (state) => onState("room", state))],
  ["own", startOwnQueries(ownClient, (state) => onState("own", state))],
]);
showTab("room");
showStatus("connecting");
void pollNodes();
