import { byId, flash } from "../page/dom.js";

/** @param {string} text */
export function notify(text) {
  byId("notice").textContent = text;
  flash(byId("notice"));
}
