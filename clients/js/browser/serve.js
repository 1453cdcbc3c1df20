import { fileURLToPath } from "node:url";
import { build, preview } from "vite";

/** Builds the page in one of the folders here with Vite, and serves it. */
export async function serve(folder, port, outDir) {
  const root = fileURLToPath(new URL(folder, import.meta.url));
  const config = { root, logLevel: "warn", build: { outDir, emptyOutDir: true } };
  await build(config);
  return preview({ ...config, preview: { host: "127.0.0.1", port: Number(port) } });
}
