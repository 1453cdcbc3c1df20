import { byId, element, keyedList } from "../page/dom.js";

/** @typedef {{ text: string, onPick: () => void, disabled?: boolean }} Choice */

/** Longer than the gap in a double tap. */
const SETTLE_MS = 500;

const dialog = /** @type {HTMLDialogElement} */ (byId("choice"));

const showChoices = keyedList(
  byId("choices"),
  (/** @type {Choice} */ _, position) => position,
  () => {
    const button = element("button");
    return [
      button,
      ({ text, onPick, disabled = false }) => {
        Object.assign(button, { onclick: onPick, disabled });
        if (button.textContent !== text) button.textContent = text;
      },
    ];
  },
);

/** @type {() => Choice[]} */
let currentChoices = () => [];
let settling = 0;

/** The second half of a double tap would press whatever has just come under the finger. */
function ignoreTapsBriefly() {
  clearTimeout(settling);
  document.body.toggleAttribute("data-settling", true);
  settling = setTimeout(() => document.body.removeAttribute("data-settling"), SETTLE_MS);
}

dialog.addEventListener("submit", ignoreTapsBriefly);

/**
 * Lets the visitor pick one of some actions, or none.
 * @param {string} title
 * @param {() => Choice[]} choices gives them as they are now, each always in the same place
 */
export function choose(title, choices) {
  byId("choice-title").textContent = title;
  currentChoices = choices;
  showChoices(choices());
  ignoreTapsBriefly();
  dialog.showModal();
  // The focus would be on the first choice, which a repeated Enter would pick.
  byId("choice-title").focus();
}

/** Brings the choices on offer up to date. */
export function renewChoices() {
  if (dialog.open) showChoices(currentChoices());
}
