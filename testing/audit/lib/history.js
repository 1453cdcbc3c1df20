// Sorts the record into commits, reads, pushes and feeds, and replays the commits on the model.
// The order of commits comes from their acknowledgements alone, never from a read or the feed.
import { Graph } from "./graph.js";
import { isOutcome, modified } from "./load.js";
import { isPanel } from "./panels.js";
import { claimsOf } from "./tenants.js";
import { json } from "./values.js";

export class History {
  connections = new Map();
  commits = new Map();
  /** Each rise of the newest acknowledged revision, as `{t, revision}`. */
  acks = [{ t: 0, revision: 0 }];
  reads = [];
  subscriptions = [];
  pushes = [];
  fed = [];
  /** Every statement of a revision's time. */
  stamps = [];
  /** The commit that first claimed each revision. */
  owners = [];
  #graphs = [new Graph()];
  #notes = new Map();
  #bodies = new Map();
  #consoles = new Map();

  constructor(record) {
    for (const event of record) {
      const connection = this.connections.get(event.conn);
      if (event.kind === "open") {
        this.connections.set(event.conn, { ...event, requests: new Map(), heard: [] });
      } else if (event.kind === "closed") connection.closed = event;
      else if (event.kind === "sent") this.#sent(connection, event);
      else if (event.kind === "received") this.#received(connection, event);
      else this.notes(event.kind).push(event);
    }
  }

  notes(kind) {
    if (!this.#notes.has(kind)) this.#notes.set(kind, []);
    return this.#notes.get(kind);
  }

  /** The graph at a revision. One that no client's commit took must be empty. */
  graph(revision) {
    for (let next = this.#graphs.length; next <= revision; next++) {
      let before = this.#graphs[next - 1];
      const defined = this.notes("defined").find((note) => note.revision === next);
      if (defined) before = new Graph(before.labels, before.types, defined.publicFrom);
      this.#graphs.push(
        (this.owners[next] && before.commit(this.owners[next].body).graph) ?? before,
      );
    }
    return this.#graphs[revision];
  }

  /** The newest revision that was acknowledged before a time. */
  acked(t) {
    let [low, high] = [0, this.acks.length];
    while (high - low > 1) {
      const middle = (low + high) >> 1;
      if (this.acks[middle].t < t) low = middle;
      else high = middle;
    }
    return this.acks[low].revision;
  }

  #sent(connection, { t, message }) {
    const { op, id, ...body } = message;
    // The model finds a console's claims on each of its commits and members.
    const auth = claimsOf(connection.who);
    for (const part of auth ? [body, ...Object.values(body.members ?? body.set ?? {})] : []) {
      part.auth = auth;
    }
    // `floor` is the newest revision that was acknowledged, anywhere, before this was sent.
    const request = { t, op, body, connection, floor: this.acks.at(-1).revision };
    const subscription = connection.requests.get(id);
    if (connection.who === "probe" && op !== "commit") return;
    if (op === "sync") subscription.syncs.push(request);
    else if (op === "modify" && Object.values(body.set).every(isPanel))
      subscription.modifies.push(request);
    else if (op === "modify") subscription.faulty.push(request);
    else if (op === "unsubscribe") subscription.leaving = request;
    else if (op === "leave") connection.left ??= t;
    else connection.requests.set(id, request);
    if (op === "commit") this.#attempt(request);
    if (op === "subscribe") this.#subscribe(request);
  }

  #attempt(request) {
    const { body } = request;
    const key = body.writer ? json(body) : request;
    if (!this.commits.has(key)) {
      const pair = body.writer ? `${body.writer} ${body.seq}` : request;
      const commit = { ...request, attempts: [], original: this.#bodies.get(pair) };
      this.commits.set(key, commit);
      this.#bodies.set(pair, commit.original ?? commit);
    }
    request.commit = this.commits.get(key);
    request.commit.attempts.push(request);
  }

  #subscribe(request) {
    const { after, members } = request.body;
    const held = after === undefined ? null : this.#consoles.get(request.connection.who);
    const lists = { syncs: [], modifies: [], faulty: [], refusals: [], lags: [], pushes: [] };
    this.subscriptions.push(Object.assign(request, lists, { members, held, version: 0 }));
  }

  #received(connection, { t, message }) {
    connection.heard.push(t);
    if (message.op === "stopping") connection.stopping ??= t;
    // The time in a greeting is the node's clock, which a probe checks.
    if (message.time !== undefined && message.op !== "hello") this.stamps.push(message);
    const request = connection.requests.get(message.id);
    if (!request) return;
    request.answer ??= message;
    request.answered ??= t;
    if (request.op === "commit") this.#outcome(request.commit, t, message);
    else if (request.op === "query") this.reads.push(request);
    else if (request.op === "subscribe") this.#watched(request, t, message);
    else if (message.op === "changed") {
      for (const entry of message.revisions) {
        this.fed.push({ t, connection, entry, previous: request.last ?? request.body.after });
        this.stamps.push(entry);
        request.last = entry.revision;
      }
    }
  }

  #outcome(commit, t, message) {
    if (!isOutcome(message)) return;
    commit.outcome ??= message;
    commit.settled ??= t;
    if (message.op !== "committed") return;
    this.owners[message.revision] ??= commit;
    if (message.revision > this.acks.at(-1).revision)
      this.acks.push({ t, revision: message.revision });
  }

  #watched(subscription, t, message) {
    if (message.op === "lagging") subscription.lags.push(t);
    else if (message.request === "modify") subscription.refusals.push(message);
    else if (message.op === "error" || message.op === "unsubscribed")
      subscription.end ??= { t, message };
    else if (message.op !== "subscribed") this.#pushed(subscription, t, message);
  }

  /** Each push knows the push `before` it, the `members` now in force, and the `state` that results. */
  #pushed(subscription, t, message) {
    const { connection, held, pushes } = subscription;
    const before = pushes.at(-1) ?? held;
    const applied = subscription.modifies.slice(subscription.version, message.version ?? 0);
    for (const { body } of applied) subscription.members = modified(subscription.members, body);
    const { members, version, end } = subscription;
    subscription.version += applied.length;
    const push = { t, connection, subscription, message, before, members, version, applied, end };
    push.isFirst = pushes.length === 0;
    push.fingerprint = message.fingerprint ?? before?.fingerprint;
    push.state = stateAfter(push);
    pushes.push(push);
    this.pushes.push(push);
    this.#consoles.set(connection.who, push);
  }
}

/** What a console shows once it has applied a push. */
export function stateAfter({ message, before, members }) {
  if (message.op === "snapshot") return message.members;
  const state = {};
  for (const name of Object.keys({ ...members, ...message.members })) {
    const [old, change] = [before?.state[name], message.members?.[name]];
    state[name] = change ?? old;
    if (change?.count === undefined || !old?.rows) continue;
    const rows = old.rows.filter((_, position) => !change.remove?.includes(position));
    for (const [position, row] of change.add ?? []) rows.splice(position, 0, row);
    state[name] = { columns: old.columns, rows };
  }
  return state;
}
