/** @import { GroupState } from "./abreast/index.js" */
import { connect } from "./abreast/index.js";
import { byId, element, keyedList, notify } from "./dom.js";
import { startOwnQueries } from "./own.js";
import { startRoom } from "./room.js";

/** @typedef {{ name: string, url: string, role: string, ready: boolean, revision: number }} NodeCard */

const POLL_MS = 400;
const RATE_WINDOW_MS = 3000;

/** @returns {Promise<NodeCard[]>} */
const fetchNodes = async () => (await fetch("nodes")).json();

const client = connect((await fetchNodes()).map(({ url }) => url));

/** @type {Map<string, GroupState>} */
const states = new Map();
/** @type {GroupState[]} */
let recent = [];
let tab = "room";

/**
 * @param {string} source the tab whose group this is
 * @param {GroupState} state
 */
function onState(source, state) {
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

/** @param {GroupState} state */
function showRevision({ revision, live, staleReason }) {
  byId("revision").textContent = revision.toLocaleString("en");
  Object.assign(byId("live"), { textContent: live ? "live" : "stale", title: staleReason ?? "" });
  document.body.dataset.live = String(live);
}

/** @param {string} name */
function showTab(name) {
  tab = document.body.dataset.tab = name;
  for (const each of ["room", "own"]) byId(`show-${each}`).ariaPressed = String(each === name);
  const state = states.get(name);
  if (state) showRevision(state);
}

const showNodes = keyedList(
  byId("nodes"),
  (/** @type {NodeCard} */ { name }) => name,
  () => {
    const card = element("li");
    const title = card.appendChild(element("b"));
    const detail = card.appendChild(element("span"));
    return [
      card,
      ({ name, url, role, ready }) => {
        const doing = ready || role === "down" ? role : "joining";
        card.className = doing;
        title.textContent = name;
        detail.textContent = url === client.node ? `${doing} · serves you` : doing;
      },
    ];
  },
);

async function pollNodes() {
  await fetchNodes().then(showNodes, () => notify("The demo has stopped."));
  setTimeout(pollNodes, POLL_MS);
}

byId("kill").onclick = async () =>
  notify(await (await fetch("kill-leader", { method: "POST" })).text());
byId("show-room").onclick = () => showTab("room");
byId("show-own").onclick = () => showTab("own");
showTab("room");
startRoom(client, (state) => onState("room", state));
startOwnQueries(client, (state) => onState("own", state));
void pollNodes();
