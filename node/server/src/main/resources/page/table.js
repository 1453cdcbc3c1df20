import { element, flash, keyedList } from "./dom.js";

/**
 * @template Item
 * @typedef {object} Column
 * @property {string} title
 * @property {(item: Item) => string} text
 * @property {string} [style] a class name
 * @property {(item: Item) => number} [fill] how much of the cell a bar covers, from 0 to 1
 * @property {(item: Item) => void} [onClick] makes the cell a button
 */

/**
 * Adds a table to a panel, and returns the function that shows its rows. Changed cells light up.
 * @template Item
 * @param {HTMLElement} panel
 * @param {(item: Item, position: number) => unknown} keyOf
 * @param {Column<Item>[]} columns
 * @param {(item: Item) => string} [styleOf] a row's class name
 */
export function table(panel, keyOf, columns, styleOf) {
  const grid = element("table");
  grid
    .createTHead()
    .insertRow()
    .append(...columns.map(({ title, style }) => element("th", title, style)));
  panel.appendChild(element("div", "", "scroll")).append(grid);
  return keyedList(grid.createTBody(), keyOf, () => {
    const row = element("tr");
    const updates = columns.map((column) => cell(row, column));
    return [
      row,
      (item) => {
        if (styleOf) row.className = styleOf(item);
        for (const update of updates) update(item);
      },
    ];
  });
}

/**
 * @template Item
 * @param {HTMLElement} row
 * @param {Column<Item>} column
 * @returns {(item: Item) => void}
 */
function cell(row, { title, text, style, fill, onClick }) {
  const box = row.appendChild(element("td", "", style));
  box.dataset.title = title;
  const content = onClick ? box.appendChild(element("button")) : box;
  return (item) => {
    if (onClick) content.onclick = () => onClick(item);
    if (fill) box.style.setProperty("--fill", `${Math.min(1, fill(item)) * 100}%`);
    if (content.textContent !== text(item)) {
      content.textContent = text(item);
      flash(box);
    }
  };
}
