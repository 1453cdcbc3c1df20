/**
 * A feed gives 7 and 7.0 as one `number`, which a commit would send as a double. So this remembers
 * which properties of a change were integers, for a mirror that commits the change elsewhere.
 */

/** @typedef {Record<string, unknown>} Properties */
/** @typedef {{ revisions: readonly { do: readonly { set?: Properties }[] }[] }} Changed */

/** A node writes every double with a point or an exponent. This also matches inside strings. */
const DOUBLE = /(?<=[:,[])-?\d+[.eE][\d.eE+-]*/g;

/** @type {WeakMap<object, Properties>} */
const EXACT = new WeakMap();

/**
 * The same object, unless it is the `set` of a feed's change. That comes with bigints for integers.
 * @param {object} object
 */
export function withIntegers(object) {
  return EXACT.get(object) ?? /** @type {Properties} */ (object);
}

/**
 * @param {Changed} message
 * @param {string} text from which it was parsed
 */
export function noteIntegers(message, text) {
  const marked = markDoubles(text);
  /** @type {Changed} the same message, in which each double is in a list of its own */
  const twin = marked === text ? message : JSON.parse(marked);
  message.revisions.forEach((revision, r) => {
    revision.do.forEach(({ set }, c) => {
      const kinds = twin.revisions[r]?.do[c]?.set;
      if (!set || !kinds) return;
      /** @type {Properties | undefined} */
      let exact;
      for (const name of Object.keys(set)) {
        const value = exactly(set[name], kinds[markDoubles(name)]);
        if (value === set[name]) continue;
        exact ??= { ...set };
        exact[name] = value;
      }
      if (exact) EXACT.set(set, exact);
    });
  });
}

/**
 * This changes some names too, but loses nothing of them, so no two become the same.
 * @param {string} text
 */
function markDoubles(text) {
  return text.replace(DOUBLE, "[$&]");
}

/**
 * @param {unknown} value
 * @param {unknown} kind
 * @returns {unknown}
 */
function exactly(value, kind) {
  if (typeof kind === "number" && Number.isInteger(value)) return BigInt(Number(value));
  if (!Array.isArray(value) || !Array.isArray(kind)) return value;
  return value.map((part, i) => exactly(part, kind[i]));
}
