/** @import { Api } from "./api.js" */
/** @import { Status } from "./nodes.js" */
import { AbreastError } from "./abreast/index.js";
import { nodeApi } from "./api.js";
import { startCosts } from "./costs.js";
import { byId } from "./dom.js";
import { healthOf, startNodes } from "./nodes.js";
import { startQueries } from "./queries.js";
import { startSchema } from "./schema.js";
import { sentence } from "./text.js";

const TOKEN = "abreast.token";
const TABS = ["queries", "schema", "costs", "nodes"];
const STATUS_MS = 1000;
const SCHEMA_MS = 5000;

/** After this long without an answer, the last status no longer passes for the present one. */
const LATE_MS = 1500;
const LATE = new AbreastError({ code: "unavailable", message: "this node does not answer" });

/** @type {(failure: unknown, code: string) => boolean} */
const hasCode = (failure, code) => failure instanceof AbreastError && failure.code === code;

/**
 * @param {Api} api
 * @returns {Promise<Status | AbreastError>}
 */
const askStatus = (api) => /** @type {Promise<Status>} */ (api.ask("v1/status")).catch((e) => e);

/**
 * Takes all that was shown off the page, and asks for a token.
 * @param {string} refusal
 */
function askForToken(refusal) {
  sessionStorage.removeItem(TOKEN);
  for (const part of document.querySelectorAll(".signed-in")) part.remove();
  byId("trouble").textContent = "";
  byId("refusal").textContent = refusal;
  byId("sign-in").hidden = false;
  const field = /** @type {HTMLInputElement} */ (byId("token"));
  field.focus();
  byId("sign-in").onsubmit = (event) => {
    event.preventDefault();
    // Whatever else came along with a copied token could not go into a header.
    const token = /[\w-]+\.[\w-]+\.[\w-]+/.exec(field.value)?.[0];
    byId("refusal").textContent = token ? "" : "A token has three parts, with dots between them.";
    if (!token) return;
    sessionStorage.setItem(TOKEN, token);
    location.reload();
  };
}

/** @param {Status | AbreastError} status */
function showNode(status) {
  const isHidden = hasCode(status, "forbidden");
  if (status instanceof AbreastError) {
    byId("node").dataset.health = "down";
    byId(isHidden ? "nodes-note" : "trouble").textContent = sentence(status);
    if (isHidden) byId("trouble").textContent = "";
    return;
  }
  const { node, role, ready, waiting_for, warning } = status;
  document.title = `${node} · Abreast`;
  Object.assign(byId("node"), { textContent: `${node} · ${role}`, hidden: false });
  byId("node").dataset.health = healthOf(status);
  const troubles = [
    !ready && `this node is not ready: ${waiting_for ?? "it is stopping"}`,
    warning,
  ];
  byId("trouble").textContent = troubles.filter(Boolean).map(sentence).join(" ");
}

/** @param {() => void} onCosts */
function showTab(onCosts) {
  const tab = TABS.find((name) => location.hash === `#${name}`) ?? "queries";
  document.body.dataset.tab = tab;
  for (const link of document.querySelectorAll("nav a")) {
    link.ariaCurrent = link.getAttribute("href") === `#${tab}` ? "page" : null;
  }
  if (tab === "costs") onCosts();
}

/**
 * Runs the page for as long as the node accepts its token.
 * @param {Api} api
 * @param {Status | AbreastError} first
 */
async function run(api, first) {
  const queries = startQueries(api);
  const loadSchema = startSchema(api, queries.add);
  const loadCosts = startCosts(api, queries.add);
  const showNodes = startNodes();
  /** @param {Status | AbreastError} status */
  function show(status) {
    showNode(status);
    showNodes(status instanceof AbreastError ? undefined : status);
  }
  window.onhashchange = () => showTab(loadCosts);
  showTab(loadCosts);
  byId("tabs").hidden = false;
  let surveyed = { revision: -1, atMs: -Infinity };
  let status = first;
  while (!hasCode(status, "unauthorized")) {
    show(status);
    const revision = status instanceof AbreastError ? -2 : status.revision;
    if (revision !== surveyed.revision && performance.now() - surveyed.atMs > SCHEMA_MS) {
      surveyed = { revision, atMs: performance.now() };
      void loadSchema().then((isLoaded) => {
        if (!isLoaded) surveyed.revision = -1;
      });
      void queries.renewNotices();
    } else {
      queries.retryNotices();
    }
    do await new Promise((wake) => setTimeout(wake, STATUS_MS));
    while (document.hidden);
    const warning = setTimeout(show, LATE_MS, LATE);
    status = await askStatus(api);
    clearTimeout(warning);
  }
  window.onhashchange = null;
  api.close();
  return status;
}

const token = sessionStorage.getItem(TOKEN);
const api = nodeApi(token);
byId("sign-out").hidden = token === null;
byId("sign-out").onclick = () => {
  sessionStorage.clear();
  location.reload();
};
const first = await askStatus(api);
const refusal = hasCode(first, "unauthorized") ? first : await run(api, first);
askForToken(token === null ? "" : sentence(refusal));
