import { byId, element, keyedList } from "./dom.js";
import { count, several } from "./text.js";

/**
 * @typedef {object} Peer
 * @property {string} node
 * @property {string} [url]
 * @property {string} role
 * @property {boolean} ready
 * @property {number} revision
 * @property {number} lag_ms
 * @property {number} consoles
 * @property {number} groups
 */
/**
 * @typedef {object} Cluster
 * @property {string | null} cluster
 * @property {string | null} waiting_for
 * @property {string | null} warning
 * @property {number} feature_level
 * @property {number | null} vertices
 * @property {number | null} edges
 * @property {string[]} voters their addresses
 * @property {{ node: string, url: string }[]} lost_replicas
 * @property {{ replicas: number, consoles: number, voters: Peer[], worst_replicas: Peer[] }} summary
 */
/** @typedef {Peer & Cluster} Status the answer to `GET /v1/status` */
/** @typedef {{ name: string, url?: string | undefined, health: string, lines: string[] }} Card */

/** The lag at which clients look for another node. */
const LAGGING_MS = 1500;

/** A node reports a year or more until it has first caught up. */
const UNKNOWN_LAG_MS = 365 * 86_400_000;

/** @param {Peer} peer */
export const healthOf = ({ ready, lag_ms }) => (ready && lag_ms < LAGGING_MS ? "well" : "unwell");

/**
 * Returns the function that shows the cluster's health, as one node's status tells it. Without a
 * status, it shows that the node does not answer.
 */
export function startNodes() {
  const showFigures = keyedList(
    byId("figures"),
    (/** @type {[string, string]} */ [title]) => title,
    () => {
      const figure = element("div");
      const term = figure.appendChild(element("dt"));
      const value = figure.appendChild(element("dd"));
      return [
        figure,
        ([title, text]) => {
          term.textContent = title;
          if (value.textContent !== text) value.textContent = text;
        },
      ];
    },
  );
  const showCards = keyedList(
    byId("cards"),
    (/** @type {Card} */ { name, url }) => `${name} ${url}`,
    () => {
      const card = element("li", "", "panel");
      const title = card.appendChild(element("a", "", "dot"));
      const detail = card.appendChild(element("p"));
      return [
        card,
        ({ name, url, health, lines }) => {
          title.textContent = name;
          title.dataset.health = health;
          if (url && /^https?:\/\//.test(url)) title.href = `${url.replace(/\/$/, "")}/#nodes`;
          detail.textContent = lines.join("\n");
        },
      ];
    },
  );
  /** @type {{ revision: number, atMs: number } | undefined} */
  let last;

  /** @type {Card[]} */
  let cards = [];
  let ownName = "";
  /** @type {Map<string, string>} the voters that were heard of, by their addresses */
  const voterNames = new Map();

  return (/** @type {Status | undefined} */ status) => {
    byId("figures").inert = !status;
    if (!status) {
      last = undefined;
      showCards(cards.map((card) => withoutNews(card, card.name === ownName)));
      return;
    }
    const { summary, revision } = status;
    const now = { revision, atMs: performance.now() };
    const rate = last && ((revision - last.revision) * 1000) / (now.atMs - last.atMs);
    last = now;
    showFigures([
      ["Revision", count(revision)],
      ["Commits a second", rate === undefined ? "–" : count(Math.max(0, Math.round(rate)))],
      ["Vertices", status.vertices === null ? "–" : count(status.vertices)],
      ["Edges", status.edges === null ? "–" : count(status.edges)],
      ["Consoles", count(Math.max(summary.consoles, status.consoles))],
      ["Feature level", String(status.feature_level)],
      ["Cluster", status.cluster ?? "none yet"],
    ]);
    ownName = status.node;
    for (const address of status.voters) {
      const voter = summary.voters.find(({ url }) => url?.endsWith(`//${address}`));
      if (voter) voterNames.set(address, voter.node);
    }
    cards = cardsOf(status, voterNames);
    showCards(cards);
    const unlisted = summary.replicas - summary.worst_replicas.length;
    byId("nodes-note").textContent =
      unlisted > 0 ? `Not shown: ${several(unlisted, "replica")} that are doing better.` : "";
  };
}

/**
 * @param {Card} card
 * @param {boolean} isOwn
 * @returns {Card}
 */
function withoutNews(card, isOwn) {
  return isOwn
    ? { ...card, health: "down", lines: ["does not answer (this node)"] }
    : { ...card, health: "unknown", lines: ["no news through this node"] };
}

/**
 * @param {Status} status
 * @param {Map<string, string>} voterNames
 * @returns {Card[]}
 */
export function cardsOf(status, voterNames) {
  const { voters, worst_replicas } = status.summary;
  const listed = [...voters, ...worst_replicas];
  // What a node says of itself is newer than what it has heard of itself.
  const peers = listed.some(({ node }) => node === status.node)
    ? listed.map((peer) => (peer.node === status.node ? { ...peer, ...status } : peer))
    : [status, ...listed];
  const heard = peers.map((peer) => ({
    name: peer.node,
    url: peer.url,
    health: healthOf(peer),
    lines: [
      `${peer.role}, ${peer.ready ? "ready" : "not ready"}${peer.node === status.node ? " (this node)" : ""}`,
      `revision ${count(peer.revision)}, lag ${peer.lag_ms < UNKNOWN_LAG_MS ? `${count(peer.lag_ms)} ms` : "unknown"}`,
      `${several(peer.consoles, "console")}, ${several(peer.groups, "group")}`,
    ],
  }));
  // News of other nodes comes through the leader, so without one their silence says nothing.
  const hasLeader = peers.some(({ role }) => role === "leader");
  const health = hasLeader ? "down" : "unknown";
  /** @type {(role: string, silence: string) => string} */
  const silentLine = (role, silence) =>
    `${role}, ${hasLeader ? silence : "no news while there is no leader"}`;
  const silent = silentVoters(status).map((address) => ({
    name: voterNames.get(address) ?? address,
    health,
    lines: [silentLine("voter", "not heard from"), ...(voterNames.has(address) ? [address] : [])],
  }));
  const lost = status.lost_replicas.map(({ node, url }) => ({
    name: node,
    url,
    health,
    lines: [silentLine("replica", "no longer heard from")],
  }));
  return [...lost, ...silent, ...heard];
}

/**
 * The voters that the summary lacks. Nodes may serve clients at other URLs than their addresses,
 * and then only their number is known.
 * @param {Status} status
 */
function silentVoters(status) {
  const { voters, summary } = status;
  // A new leader's summary may not list this node yet.
  const isLeftOut =
    status.role !== "replica" && !summary.voters.some((p) => p.node === status.node);
  const heard = isLeftOut ? [status, ...summary.voters] : summary.voters;
  const missing = voters.length - heard.length;
  const unmatched = voters.filter((voter) => !heard.some((p) => p.url?.endsWith(voter)));
  if (missing <= 0) return [];
  return unmatched.length === missing ? unmatched : [`${missing} of ${voters.join(", ")}`];
}
