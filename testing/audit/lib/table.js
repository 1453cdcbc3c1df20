// The vertices of one label, or the edges of one type, at one revision.
import { same } from "./values.js";

const PAGE = 64;

/** For each table's name, the place of every key that it has ever had. */
const places = new Map();

/** It never changes. A new version shares all pages but one, so every revision fits in memory. */
export class Table {
  #places;
  #pages;

  constructor(keys, pages) {
    this.#places = keys;
    this.#pages = pages;
  }

  static empty(name) {
    if (!places.has(name)) places.set(name, new Map());
    return new Table(places.get(name), []);
  }

  get(key) {
    const place = this.#places.get(key);
    return place === undefined ? undefined : this.#pages[Math.floor(place / PAGE)]?.[place % PAGE];
  }

  /** The table with that value for a key, or without the key if there is no value. */
  with(key, value) {
    if (!this.#places.has(key)) this.#places.set(key, this.#places.size);
    const place = this.#places.get(key);
    const pages = this.#pages.slice();
    const number = Math.floor(place / PAGE);
    pages[number] = pages[number]?.slice() ?? [];
    pages[number][place % PAGE] = value;
    return new Table(this.#places, pages);
  }

  filter(test) {
    const found = [];
    for (const page of this.#pages) {
      for (let i = 0; i < page?.length; i++) if (page[i] && test(page[i])) found.push(page[i]);
    }
    return found;
  }

  equals(other) {
    for (let number = 0; number < Math.max(this.#pages.length, other.#pages.length); number++) {
      const [a, b] = [this.#pages[number], other.#pages[number]];
      for (let i = 0; a !== b && i < PAGE; i++) if (!same(a?.[i], b?.[i])) return false;
    }
    return true;
  }
}
