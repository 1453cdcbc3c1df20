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

const FLASH_MS = 500;

/** When each tinted element last changed. @type {Map<Element, number>} */
const flashed = new Map();

function endOldFlashes() {
  for (const [each, since] of flashed) {
    if (performance.now() - since < FLASH_MS) continue;
    flashed.delete(each);
    each.removeAttribute("data-flash");
  }
  if (flashed.size > 0) setTimeout(endOldFlashes, FLASH_MS / 2);
}

/**
 * Tints an element for a moment. A fade would be painted anew in every frame, which for the
 * hundreds of cells of a busy page takes half a core.
 * @param {Element} changed
 */
export function flash(changed) {
  if (matchMedia("(prefers-reduced-motion: reduce)").matches) return;
  if (flashed.size === 0) setTimeout(endOldFlashes, FLASH_MS);
  flashed.set(changed, performance.now());
  changed.toggleAttribute("data-flash", true);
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
      const wanted = keyOf(item, position);
      const key = children.has(wanted) ? Symbol("repeated") : wanted;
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
