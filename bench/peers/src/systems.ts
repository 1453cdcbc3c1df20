import { abreast } from "./abreast.ts";
import { requery } from "./requery.ts";
import type { System } from "./system.ts";
import { zero } from "./zero.ts";

export const systems: Record<string, System> = {
  postgres: requery,
  zero,
  abreast: abreast(3),
  "abreast-single": abreast(1),
};
