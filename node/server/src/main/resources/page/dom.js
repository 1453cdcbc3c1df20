/**
 * @param {string} id
 * @returns {HTMLElement}
 */
export function byId(id) {
  const found = document.getElementById(id);
  if (!found) throw new Error(`the page has no #${id}`);
  return found;
}

/**
 * An element that holds text, never markup.
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 */
export function element(tag, text = "", className = "") {
  return Object.assign(document.createElement(tag), { textContent: text, className });
}

/**
 * Says whether what the page shows is up to date.
 * @param {string} status such as `live` or `stale`
 */
export function showStatus(status, reason = "") {
  Object.assign(byId("live"), { textContent: status, title: reason });
  document.body.dataset.status = status;
}

/** @param {Element} changed */
export function flash(changed) {
  if (matchMedia("(prefers-reduced-motion: reduce)").matches) return;
  changed.animate([{ backgroundColor: "#4cc2ff38" }, { backgroundColor: "#4cc2ff00" }], 900);
}

/**
 * Keeps one child for each item, in order. A child lasts as long as its key, so that a click or the
 * focus survives the pushes that arrive meanwhile.
 * @template Item
 * @param {Element} parent
 * @param {(item: Item, position: number) => unknown} keyOf
 * @param {() => [Element, (item: Item) => void]} create gives a child, and how to update it
 * @returns {(items: readonly Item[]) => void}
 */
export function keyedList(parent, keyOf, create) {
  /** @type {Map<unknown, [Element, (item: Item) => void]>} */
  let children = new Map();
  return (items) => {
    const before = children;
    children = new Map();
    items.forEach((item, position) => {
      const key = keyOf(item, position);
      const child = before.get(key) ?? create();
      before.delete(key);
      children.set(key, child);
      child[1](item);
    });
    for (const [gone] of before.values()) gone.remove();
    [...children.values()].forEach(([child], position) => {
      const there = parent.children[position] ?? null;
      if (child !== there) parent.insertBefore(child, there);
    });
  };
}
