import { AbreastError } from "./error.js";

/**
 * A revision, with as much as its text says of the history that it belongs to.
 * @param {number | string} place a revision, or the place of one
 */
export function parsePlace(place) {
  const parts = /^(?:(.+):)?(\d{1,15})(?:@(\d{1,15}))?$/.exec(String(place));
  if (!parts) {
    const message = `"${place}" is neither a revision nor the place of one`;
    throw new AbreastError({ code: "bad_request", message });
  }
  const [, cluster, revision, mark] = parts;
  return { cluster, revision: Number(revision), mark: mark ? Number(mark) : undefined };
}
