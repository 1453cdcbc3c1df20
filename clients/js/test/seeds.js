import { beforeEach, vi } from "vitest";

/** The seed of every test that names none. `scripts/fresh-seeds` sets others. */
export const FIRST_SEED = Number(process.env.FIRST_SEED ?? 1);

const MODULUS = 2_147_483_647;

/** Makes the client's random waits and choices follow from this seed. */
export function drawFrom(seed) {
  let state = (seed * 104_729) % MODULUS;
  vi.spyOn(Math, "random").mockImplementation(() => {
    state = (state * 48_271) % MODULUS;
    return state / MODULUS;
  });
}

beforeEach(() => drawFrom(FIRST_SEED));
