// The data model of docs/protocol.md, written the plainest way.
import { CHANGES, FINDS } from "./statements.js";
import { Table } from "./table.js";
import { json, same } from "./values.js";

const always = () => true;
const fits = (end, wanted) => !wanted || (end[1] === wanted[1] && end[0] === wanted[0]);
const isEdge = (thing) => Array.isArray(thing[0]) || thing[0] === null;

/** One revision's graph. It never changes: a commit makes a new one, which shares its tables. */
export class Graph {
  /** Both arguments map a label or a type to a Table of its vertices or edges. */
  constructor(labels = {}, types = {}) {
    this.labels = labels;
    this.types = types;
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

  /** Gives `{graph}` if the commit is accepted, and else `{code, index}`. */
  commit(body) {
    const failed = (body.if ?? []).findIndex((guard) => !this.#holds(guard));
    if (failed >= 0) return { code: "guard_failed", index: failed };
    const graph = new Graph({ ...this.labels }, { ...this.types });
    for (const [index, change] of (body.do ?? []).entries()) {
      const code = graph.#change(change);
      if (code) return { code, index };
    }
    return { graph };
  }

  #holds(guard) {
    const finds = FINDS.get(guard.some ?? guard.none);
    if (finds) return finds(this, guard.params).length > 0 === Boolean(guard.some);
    const thing = guard.exists ?? guard.absent;
    const found = isEdge(thing) ? this.matches(thing) : [this.vertex(thing)].filter(Boolean);
    const wanted = Object.entries(guard.with ?? {});
    const exists = found.some(({ properties }) =>
      wanted.every(([name, value]) => same(properties[name] ?? null, value)),
    );
    return exists === Boolean(guard.exists);
  }

  #change(change) {
    if (change.cypher) {
      for (const plain of CHANGES.get(change.cypher)(this, change.params)) this.#change(plain);
      return null;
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
