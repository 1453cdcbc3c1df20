// The endpoint that Zero calls to turn a query's name and argument into ZQL. A GET gives the schema.
import http from "node:http";
import { json } from "node:stream/consumers";
import { boolean, createBuilder, createSchema, number, relationships, table } from "@rocicorp/zero";
import { ports } from "./system.ts";

const n = number;
const depot = table("depot")
  .columns({ id: n(), region: n(), cap: n(), used: n(), overcap: boolean(), ts: n() })
  .primaryKey("id");
const truck = table("truck").columns({ id: n(), dispatcher: n(), n: n() }).primaryKey("id");
const load = table("load")
  .columns({
    id: n(),
    dispatcher: n(),
    truck: n(),
    depot: n(),
    eta: n(),
    due: n(),
    late: boolean(),
    ts: n(),
  })
  .primaryKey("id");
const route = table("route")
  .columns({ id: n(), src: n(), dst: n(), minutes: n() })
  .primaryKey("id");
const schema = createSchema({
  tables: [depot, truck, load, route],
  relationships: [
    relationships(truck, ({ many }) => ({
      loads: many({ sourceField: ["id"], destField: ["truck"], destSchema: load }),
    })),
    relationships(route, ({ many }) => ({
      next: many({ sourceField: ["dst"], destField: ["src"], destSchema: route }),
    })),
  ],
});

const zql = createBuilder(schema);
const queries: Record<string, (argument: number) => object> = {
  late: (me) => zql.load.where("dispatcher", me).where("late", true),
  trucks: (me) => zql.truck.where("dispatcher", me).related("loads"),
  overcap: (region) => zql.depot.where("region", region).where("overcap", true),
  atDepot: (id) => zql.load.where("depot", id),
  twoHop: (id) => zql.route.where("src", id).related("next"),
};

const clientSchema = {
  tables: Object.fromEntries(
    Object.entries(schema.tables).map(([name, { columns, primaryKey }]) => {
      const types = Object.entries(columns).map(([column, { type }]) => [column, { type }]);
      return [name, { columns: Object.fromEntries(types), primaryKey }];
    }),
  ),
};

async function transform(request: http.IncomingMessage): Promise<object> {
  const [, asked] = (await json(request)) as [
    string,
    { id: string; name: string; args: [number] }[],
  ];
  const answers = asked.map(({ id, name, args }) => ({
    id,
    name,
    ast: Reflect.get(queries[name](...args), "ast"),
  }));
  return { kind: "QueryResponse", userID: null, queries: answers };
}

http
  .createServer(async (request, response) => {
    response.setHeader("content-type", "application/json");
    response.end(
      JSON.stringify(request.method === "GET" ? clientSchema : await transform(request)),
    );
  })
  .listen({ port: ports.zeroQueries, host: "127.0.0.1", backlog: 4096 });
