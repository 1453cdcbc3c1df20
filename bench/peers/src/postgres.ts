// The database under both peers: one node, with fsync and synchronous commits.
import { once } from "node:events";
import fs from "node:fs";
import pg from "pg";
import { type Processes, source } from "./processes.ts";
import { ports, type Send } from "./system.ts";
import type { Sizes, Write } from "./workload.ts";

const NOBODY = 65534;
const WRITER_CONNECTIONS = 48;

/** The order in which rows are stored, so that those read together share pages. */
const STORED_BY = { depot: "id", truck: "dispatcher", load: "depot", route: "src" };

export const databaseUrl = (name: string): string =>
  `postgres://bench@127.0.0.1:${ports.postgres}/${name}`;

export async function sql(database: string, text: string, values?: unknown[]): Promise<void> {
  const client = new pg.Client(databaseUrl(database));
  await client.connect();
  await client.query(text, values).finally(() => client.end());
}

function statement(write: Write, sizes: Sizes): [string, ...number[]] {
  switch (write.kind) {
    case "eta":
      return ["UPDATE load SET eta = $2, late = $2 > due WHERE id = $1", write.load, write.eta];
    case "probe":
      return [
        "UPDATE load SET eta = $2, late = $2 > due, ts = $3 WHERE id = $1",
        write.load,
        write.eta,
        write.ts,
      ];
    case "reassign":
      return ["SELECT reassign($1, $2, $3)", write.load, write.to, sizes.managerOf(write.to)];
    case "route":
      return ["UPDATE route SET minutes = $2 WHERE id = $1", write.route, write.minutes];
    case "hot":
      return ["UPDATE depot SET used = used + 1, ts = $2 WHERE id = $1", write.depot, write.ts];
  }
}

export async function startPostgres(
  processes: Processes,
  sizes: Sizes,
  walLevel: "logical" | "replica",
): Promise<Send> {
  const user = process.getuid?.() === 0 ? { uid: NOBODY, gid: NOBODY } : undefined;
  if (user) {
    fs.chownSync(processes.folder, NOBODY, NOBODY);
  }
  await once(
    processes.start(
      "initdb -D pg -U bench -A trust -E UTF8 --no-locale --no-sync".split(" "),
      user,
    ),
    "exit",
  );
  const settings = {
    listen_addresses: "127.0.0.1",
    port: ports.postgres,
    unix_socket_directories: "",
    wal_level: walLevel,
    fsync: "on",
    synchronous_commit: "on",
    shared_buffers: "4GB",
    work_mem: "64MB",
    max_wal_size: "8GB",
    max_connections: 300,
    jit: "off",
    random_page_cost: 1.1,
    max_parallel_workers_per_gather: 0,
    autovacuum_naptime: "5s",
  };
  const flags = Object.entries(settings).map(([name, value]) => `--${name}=${value}`);
  processes.endsOn(processes.start(["postgres", "-D", "pg", ...flags], user), "SIGQUIT");
  await processes.until(() => sql("postgres", "CREATE DATABASE freight"));
  await sql("freight", fs.readFileSync(source("schema.sql"), "utf8"));
  const tables = sizes.tables();
  for (const name of Object.keys(tables) as (keyof typeof tables)[]) {
    const rows = `json_populate_recordset(NULL::${name}, $1)`;
    await sql("freight", `INSERT INTO ${name} SELECT * FROM ${rows} ORDER BY ${STORED_BY[name]}`, [
      JSON.stringify(tables[name]),
    ]);
  }
  await sql("freight", "VACUUM ANALYZE");

  const pool = new pg.Pool({
    connectionString: databaseUrl("freight"),
    max: WRITER_CONNECTIONS,
    idleTimeoutMillis: 0,
  });
  pool.on("error", () => {}); // Idle connections break when the server is stopped.
  await Promise.all(Array.from({ length: WRITER_CONNECTIONS }, () => pool.query("SELECT 1")));
  return (write) => {
    const [text, ...values] = statement(write, sizes);
    return pool.query({ name: write.kind, text, values });
  };
}
