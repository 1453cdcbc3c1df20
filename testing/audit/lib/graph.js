// The data model of docs/protocol.md, written the plainest way.
import { CHANGES, FINDS } from "./statements.js";
import { Table } from "./table.js";
import { breaksConstraint, NAMED_WRITES, touchesJob, visibility } from "./tenants.js";
import { json, same } from "./values.js";

const always = () => true;
const fits = (end, wanted) => !wanted || (end[1] === wanted[1] && end[0] === wanted[0]);
const isEdge = (thing) => Array.isArray(thing[0]) || thing[0] === null;

/** One revision's graph. It never changes: a commit makes a new one, which shares its tables. */
export class Graph {
  /**
   * The first two map a label or a type to a Table of its vertices or edges. `publicFrom` tells which
   * policies are in force.
   */
  constructor(labels = {}, types = {}, publicFrom = undefined) {
    this.labels = labels;
    this.types = types;
    this.publicFrom = publicFrom;
  }

  /** What a console with these claims sees of it. Any other token sees it all. */
  seenBy(auth) {
    return auth ? new Seen(this, auth) : this;
  }

  vertices(label, test = always) {
    if (label) return this.labels[label]?.filter(test) ?? [];
    return Object.keys(this.labels).flatMap((name) => this.vertices(name, test));
  }

  edges(type, test = always) {
    if (type) return this.types[type]?.filter(test) ?? [];
    return Object.keys(this.types).flatMap((name) => this.edges(name, test));
  }

  vertex([label, id]) {
    return this.labels[label]?.get(id);
  }

  /** The edges that an edge pattern matches. */
  matches([from, type, to, key]) {
    return this.edges(
      type,
      (edge) => fits(edge.from, from) && fits(edge.to, to) && (key ?? edge.key) === edge.key,
    );
  }

  /** The vertex at the far end of each edge of a type that leaves a vertex. */
  out({ label, id }, type) {
    return this.matches([[label, id], type, null]).map((edge) => this.vertex(edge.to));
  }

  into({ label, id }, type) {
    return this.matches([null, type, [label, id]]).map((edge) => this.vertex(edge.from));
  }

  equals(other) {
    const sameTables = (a, b) =>
      Object.keys({ ...a, ...b }).every(
        (name) => a[name] === b[name] || table(a, name).equals(table(b, name)),
      );
    return sameTables(this.labels, other.labels) && sameTables(this.types, other.types);
  }

  /**
   * Gives `{graph}` if the commit is accepted, and else `{code, blamed}`. Those are the indexes that
   * the refusal may name, since several changes may share the blame for a constraint.
   */
  commit(body) {
    const { if: guards = [], do: changes = [] } = NAMED_WRITES[body.name] ?? body;
    const failed = guards.findIndex((guard) => !this.#holds(guard, body));
    if (failed >= 0) return { code: "guard_failed", blamed: [failed] };
    const graph = new Graph({ ...this.labels }, { ...this.types }, this.publicFrom);
    for (const [index, change] of changes.entries()) {
      const code = graph.#change(change, body);
      if (code) return { code, blamed: [index] };
    }
    const blamed = [...changes.keys()].filter((index) => touchesJob(changes[index]));
    return blamed.length && breaksConstraint(graph) ? { code: "bad_value", blamed } : { graph };
  }

  #holds(guard, { auth, params = guard.params }) {
    const finds = FINDS.get(guard.some ?? guard.none);
    const seen = guard.sees ? this : this.seenBy(auth);
    if (finds) return finds(seen, params).length > 0 === Boolean(guard.some);
    const thing = guard.exists ?? guard.absent;
    const found = isEdge(thing) ? this.matches(thing) : [this.vertex(thing)].filter(Boolean);
    const wanted = Object.entries(guard.with ?? {});
    const exists = found.some(({ properties }) =>
      wanted.every(([name, value]) => same(properties[name] ?? null, value)),
    );
    return exists === Boolean(guard.exists);
  }

  #change(change, { auth, params = change.params } = {}) {
    if (change.cypher) {
      const changes = CHANGES.get(change.cypher)(this.seenBy(auth), params);
      for (const plain of changes ?? []) this.#change(plain);
      return changes ? null : "query_failed";
    }
    if (change.put) {
      const [label, id] = change.put;
      return upsert(this.labels, label, id, { label, id }, change);
    }
    if (change.link) {
      const [from, type, to, key = ""] = change.link;
      if (!this.vertex(from) || !this.vertex(to)) return change.if_exists ? null : "missing_vertex";
      return upsert(this.types, type, json([from, to, key]), { type, from, to, key }, change);
    }
    const vertex = change.delete;
    const touches = (edge) => fits(edge.from, vertex) || fits(edge.to, vertex);
    for (const edge of vertex ? this.edges(null, touches) : this.matches(change.unlink)) {
      write(this.types, edge.type, json([edge.from, edge.to, edge.key]));
    }
    if (vertex) write(this.labels, ...vertex);
    return null;
  }
}

/** The part of a graph that the policies show to a console. */
class Seen extends Graph {
  #shows;

  constructor(whole, auth) {
    super(whole.labels, whole.types);
    this.whole = whole;
    this.auth = auth;
    this.#shows = visibility(whole, auth);
  }

  vertices(label, test = always) {
    return this.whole.vertices(label, (vertex) => this.#shows(vertex) && test(vertex));
  }

  edges(type, test = always) {
    return this.whole.edges(type, (e) => test(e) && this.vertex(e.from) && this.vertex(e.to));
  }

  vertex(wanted) {
    const found = this.whole.vertex(wanted);
    return found && this.#shows(found) ? found : undefined;
  }
}

const table = (tables, name) => tables[name] ?? Table.empty(name);

function write(tables, name, key, value) {
  tables[name] = table(tables, name).with(key, value);
}

function upsert(tables, name, key, identity, change) {
  const old = tables[name]?.get(key);
  if (!old && change.if_exists) return null;
  const merged = Object.entries({ ...(change.replace ? {} : old?.properties), ...change.set });
  const properties = Object.fromEntries(merged.filter(([, value]) => value !== null));
  for (const [property, amount] of Object.entries(change.add ?? {})) {
    if (typeof (properties[property] ?? 0) !== "number") return "bad_value";
    properties[property] = (properties[property] ?? 0) + amount;
  }
  write(tables, name, key, Object.assign(identity, { properties }));
  return null;
}
