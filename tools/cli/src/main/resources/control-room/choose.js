import { byId, element } from "../page/dom.js";

/**
 * Lets the visitor pick one of some actions, or none.
 * @param {string} title
 * @param {{ text: string, onPick: () => void, disabled?: boolean }[]} choices
 */
export function choose(title, choices) {
  byId("choice-title").textContent = title;
  byId("choices").replaceChildren(
    ...choices.map(({ text, onPick, disabled = false }) =>
      Object.assign(element("button", text), { onclick: onPick, disabled }),
    ),
  );
  /** @type {HTMLDialogElement} */ (byId("choice")).showModal();
}
