/** @import { ClientOptions, Commit, Committed, ErrorListener, GroupState, Members, Revision } from "./types.js" */
import { call } from "./call.js";
import { report } from "./error.js";
import { followChanges } from "./feed.js";
import { checkGuards } from "./json.js";
import { Session } from "./session.js";
import { Watch } from "./watch.js";

/**
 * A watched group. It follows its client from node to node.
 * @template {string} [Name=string]
 * @typedef {object} Group
 * @property {GroupState<Name> | undefined} state the newest state, once the first has arrived
 * @property {(min?: number) => Promise<GroupState<Name>>} sync gives the first state at this
 *   revision or later; by default, that of the client's last commit
 * @property {(change: { set?: Members, drop?: readonly string[] }) => Promise<GroupState>} modify
 *   adds, replaces and drops members in one state; if it fails, the group goes on as it was
 * @property {() => void} close
 */

/** A connection to a cluster that moves to another node when its own fails. */
export class Client {
  #session;
  #writer = `w-${[...crypto.getRandomValues(new Uint32Array(3))].map((n) => n.toString(36)).join("-")}`;
  #lastSeq = 0;

  /**
   * @param {string | readonly string[]} urls
   * @param {ClientOptions} options
   */
  constructor(urls, options) {
    this.#session = new Session(typeof urls === "string" ? [urls] : urls, options);
  }

  /** The URL of the node in use; undefined between connections. */
  get node() {
    return this.#session.link.node;
  }

  /**
   * Applies a commit at most once, sending it again through failures. It fails with
   * `unknown_outcome` if it may have applied; any other failure means that it never will.
   * @param {Commit} commit
   * @returns {Promise<Committed>}
   */
  async commit(commit) {
    checkGuards(commit);
    const key = commit.writer === undefined && { writer: this.#writer, seq: ++this.#lastSeq };
    const request = { ...commit, ...key, op: "commit" };
    const { revision, time } = await call(this.#session, request, "committed");
    return { revision, time };
  }

  /**
   * Reads a group once: by default at a revision that holds every commit acknowledged anywhere so
   * far. A `min` is raised to this client's last commit, if that is later.
   * @template {string} Name
   * @param {Members<Name>} members
   * @param {{ min?: number, at?: number }} [freshness]
   * @returns {Promise<GroupState<Name>>}
   */
  async query(members, { min, at } = {}) {
    const least = min === undefined ? undefined : Math.max(min, this.#session.writtenRevision);
    const request = { op: "query", members, min: least, at };
    const { revision, time, members: results } = await call(this.#session, request, "result");
    const state = { revision, time, members: results, live: true, staleReason: null };
    return /** @type {GroupState<Name>} */ (Object.freeze(state));
  }

  /**
   * Watches a group. `onState` gets the whole group at each revision pushed, and the same revision
   * again whenever it turns stale or live. Revisions never go back.
   * @template {string} Name
   * @param {Members<Name>} members
   * @param {(state: GroupState<Name>) => void} onState
   * @param {ErrorListener} [onError] hears of a faulty query or token; by default that is thrown
   * @returns {Group<Name>}
   */
  watch(members, onState, onError = report) {
    const watch = new Watch(this.#session, members, onState, onError);
    this.#session.add(watch);
    return {
      get state() {
        return watch.state;
      },
      sync: (min) => watch.sync(min),
      modify: ({ set = {}, drop = [] }) => watch.modify(set, drop),
      close: () => watch.close(),
    };
  }

  /**
   * Hands `onRevision` every revision later than `after`, once each and in order.
   * @param {number} after
   * @param {(revision: Revision) => void} onRevision
   * @param {ErrorListener} [onError]
   */
  changes(after, onRevision, onError = report) {
    return { close: followChanges(this.#session, after, onRevision, onError) };
  }

  /** Ends every group and feed, and fails every unanswered request. */
  close() {
    this.#session.close();
  }
}
