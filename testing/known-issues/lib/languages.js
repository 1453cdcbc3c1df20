// Programs in Python and TypeScript that use the clients of the source.
const cp = require("node:child_process");
const fs = require("node:fs");
const readline = require("node:readline");
const { ROOT, LAUNCHER, cleanups, dir, writeFile } = require("./harness");

/** Starts a Python program. `next` gives its next line of output, and `say` writes a line to it. */
function python(program, ...args) {
  const child = cp.spawn(process.env.ABREAST_PYTHON ?? "python3", ["-Bu", "-c", program, ...args], {
    env: { ...process.env, PYTHONPATH: `${ROOT}/clients/python/src` },
    stdio: ["pipe", "pipe", "inherit"],
  });
  cleanups.push(() => child.kill("SIGKILL"));
  const lines = readline.createInterface({ input: child.stdout })[Symbol.asyncIterator]();
  async function next() {
    const { done, value } = await lines.next();
    if (done) throw Error("the Python program has ended");
    return value;
  }
  return { next, say: (line) => child.stdin.write(`${line}\n`) };
}

/** A long list in the manual's form. */
const PEOPLE = `MATCH (p:Person) WHERE search(p.name, $typed)
  AND ($after IS NULL OR sortsAfter([p.name, p.id], $after)) AND ($until IS NULL OR NOT sortsAfter([p.name, p.id], $until))
  RETURN p.id AS id, p.name AS name ORDER BY name, id LIMIT $limit`;

/** Makes a project with the generated types of three names, and gives a function that tells a statement's errors. */
function typescriptProject({ hasNames = true } = {}) {
  const client = `${ROOT}/clients/js`;
  const tsc = `${client}/node_modules/.bin/tsc`;
  const installed = `${dir()}/node_modules/abreast`;
  fs.mkdirSync(installed, { recursive: true });
  fs.copyFileSync(`${client}/package.json`, `${installed}/package.json`);
  fs.symlinkSync(`${client}/node_modules/@types`, `${dir()}/node_modules/@types`);
  cp.execFileSync(tsc, ["-p", `${client}/tsconfig.json`, "--outDir", `${installed}/types`]);
  writeFile("package.json", { type: "module" });
  const names = writeFile("names.json", {
    people: { query: PEOPLE },
    board: { query: "MATCH (b:Bed {ward: $ward}) RETURN b.id AS bed", types: { ward: "STRING" } },
    clean: { console: true, do: [{ cypher: "MATCH (b:Bed {id: $bed}) SET b.clean = true" }] },
  });
  writeFile(
    "names.d.ts",
    cp.execFileSync(LAUNCHER, ["define", "--types", names], { encoding: "utf8" }),
  );
  const options = [
    "--noEmit",
    "--strict",
    "--skipLibCheck",
    "--module",
    "nodenext",
    "--target",
    "es2022",
  ];
  return (statement) => {
    const lines = [
      'import { connect } from "abreast"; import { usePages, useQuery } from "abreast/react";',
      'const client = connect("/live"); type Person = { id: number; name: string }; export function Panel() {',
      statement,
      "}",
    ];
    writeFile("app.ts", lines.join("\n"));
    const files = hasNames ? ["app.ts", "names.d.ts"] : ["app.ts"];
    const { status, stdout } = cp.spawnSync(tsc, [...options, ...files], {
      cwd: dir(),
      encoding: "utf8",
    });
    if (status !== 0 && !stdout.startsWith("app.ts(3,")) throw Error(stdout);
    return stdout.trim();
  };
}

module.exports = { python, typescriptProject };
