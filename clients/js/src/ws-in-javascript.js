// `ws` tries to load an optional native module. A bundler may put an empty one in its place, which
// breaks every send. This is the switch that `ws` offers, and it is read as `ws` loads.
const { env } = /** @type {{ process: { env: Record<string, string> } }} */ (
  /** @type {unknown} */ (globalThis)
).process;
env.WS_NO_BUFFER_UTIL ??= "1";
