// It is checked together with what `abreast define --types` prints for names.json. Each directive
// fails the check unless the line after it has an error.
import { connect, records, unchanged } from "abreast";
import { useGroup, useOptimisticEdits, usePages, useQuery } from "abreast/react";

const client = connect("a:1");
const at = { $point: { x: 1, y: 2 } };

export async function calls() {
  const group = client.watch(
    { a: { name: "late", params: { before: 5 } }, b: { name: "count" }, c: { query: "RETURN 1" } },
    (state) => {
      records(state.members.a).map((row) => [row.id, row["l.due"]]);
      records(state.members.c).map((row) => row.any);
      records<{ n: number }>(state.members.c).map((row) => row.n + 1);
      // @ts-expect-error a column of another query
      records(state.members.b).map((row) => row.id);
      // @ts-expect-error an unknown member
      records(state.members.d);
    },
  );
  const synced = await group.sync();
  // @ts-expect-error an unknown column
  records(synced.members.a).map((row) => row.due);
  await client.query({ a: { name: 'odd "*/ name', params: { "a b": null } } });
  // @ts-expect-error an unknown query
  await client.query({ a: { name: "lat" } });
  // @ts-expect-error a write is no query
  await client.query({ a: { name: "book", params: { truck: 1n, tags: null, at } } });
  // @ts-expect-error a missing parameter
  await client.query({ a: { name: "late" } });
  // @ts-expect-error a parameter that the definition fixes
  await client.query({ a: { name: "late", params: { before: 5, open: false } } });
  // @ts-expect-error a parameter of a query that has none
  await client.query({ a: { name: "count", params: { before: 5 } } });
  // @ts-expect-error a parameter of the wrong type
  await client.query({ a: { name: "late", params: { before: "5" } } });
  // @ts-expect-error an unknown parameter
  await group.modify({ set: { a: { name: "late", params: { before: 5, befor: 5 } } } });
  for await (const page of client.queryPages({ name: "count" })) {
    records(page).map((row) => row.loads);
    // @ts-expect-error an unknown column
    records(page).map((row) => row.load);
  }
  client.watchPages({ name: "people" }, { by: ["id"] }, ({ rows }) => rows.map((row) => row.id));
  // @ts-expect-error an unknown column
  client.watchPages({ name: "people" }, { by: ["name"] }, () => {});

  await client.commit({ if: unchanged(synced, "a"), do: [{ put: ["Desk", 1] }] });
  const { results } = await client.commit({ name: "book", params: { truck: 1n, tags: ["a"], at } });
  if (results) records(results[0]).map((row) => row.shift);
  // @ts-expect-error an unknown column
  if (results) records(results[0]).map((row) => row.id);
  // @ts-expect-error an unknown write
  await client.commit({ name: "late", params: { before: 5 } });
  // @ts-expect-error a number is a double
  await client.commit({ name: "book", params: { truck: 1, tags: null, at } });
  // @ts-expect-error an unknown parameter
  await client.commit({ name: "book", params: { truck: 1n, tags: null, at, note: "" } });
  // @ts-expect-error an unknown query in a guard
  await client.commit({ if: [{ none: { name: "lat" } }], do: [] });
}

export function useHooks() {
  const commit = client.commit({ do: [] });
  const late = useQuery({ name: "late" }, { before: new Date() });
  late.optimistic(commit, (rows) => rows.filter((row) => row.id !== 5));
  useQuery({ name: "count" }).rows?.map((row) => row.loads);
  useQuery("RETURN 1").rows?.map((row) => row.any);
  useQuery<{ id: number }>({ name: "late" }, { before: 5 }).rows?.map((row) => row.id + 1);
  // @ts-expect-error an unknown column
  late.rows?.map((row) => row.due);
  // @ts-expect-error an unknown query
  useQuery({ name: "lat" });
  // @ts-expect-error a missing parameter
  useQuery({ name: "late" });
  // @ts-expect-error an unknown parameter
  useQuery({ name: "late" }, { before: 5, after: 1 });

  const list = usePages({ name: "people" }, {}, { by: ["id"] });
  list.optimistic(commit, (rows) => [...rows, { id: 7 }]);
  // @ts-expect-error an unknown column
  list.rows?.map((row) => row.name);

  const { state } = useGroup({ a: { name: "count" } });
  if (state) records(state.members.a).map((row) => row.loads);
  // @ts-expect-error an unknown column
  if (state) records(state.members.a).map((row) => row.id);

  const optimistic = useOptimisticEdits();
  optimistic(commit, [
    { name: "late", edit: (rows, { before }) => rows.filter((row) => row["l.due"] !== before) },
    { query: "RETURN 1", edit: (rows) => rows.slice(1) },
  ]);
  // @ts-expect-error an unknown column
  optimistic(commit, [{ name: "count", edit: (rows) => rows.filter((row) => row.id) }]);
}
