// The promises that single requests test.
import { json } from "../values.js";

function fits(got, want) {
  if (want?.has !== undefined) return typeof got === "string" && got.includes(want.has);
  return want?.to === undefined ? got === want : got !== null && got >= want.from && got <= want.to;
}

export const PROBES = Object.fromEntries(
  Object.entries({
    errors: "a faulty request gets its code, HTTP status and a message that names the fault",
    limits: "a request within a stated limit works, and one past it is refused",
    values: "numbers, strings, nulls and their order are as the manual says",
    status: "hello, status and metrics describe the node",
    still: "with no commit, a resume or a sync gets a push only where one is owed",
    follows: "a commit waits for the one that it follows, and one given up can't land late",
    "every-ms": "a group that asks for fewer pushes gets them, and still the last change",
    heartbeat: "an idle connection hears alive every 0.5 to 1 s",
    clock: "time alone moves a row within a second, with at most one push a second",
    tokens: "a token gives its role's rights, until it expires",
  }).map(([name, promise]) => [
    name,
    {
      promise,
      cases: (h) => h.notes("probe").filter((probe) => probe.promise === name),
      breach: (probe) =>
        Object.entries(probe.want).some(([key, want]) => !fits(probe.got[key], want)) &&
        `${probe.name}: ${json(probe.got)}, not ${json(probe.want)}`,
      plant: (probe) => ({ ...probe, got: {} }),
    },
  ]),
);
