/** @import { Want } from "./shared-group.js" */
/** @import { Member, PageOptions, Value } from "./types.js" */
import { AbreastError, refuseOthers } from "./error.js";
import { copy, encode } from "./json.js";
import { canCompare, canEndAPage, haveSameTypes } from "./page-keys.js";

/** @typedef {Readonly<Record<string, Value>>} Item */

/** @typedef {"later" | "now" | "never"} Check when a list watches itself uncut */

const LARGEST_SIZE = 1000;

/** The limit of a page with two ends. It is split long before that, unless rows come in bulk. */
const PINNED_LIMIT = 10_000;

/** A list that grows by itself keeps this many pages more than were asked for. */
const MOST_GROWTH = 50;

/**
 * Where a list is cut into pages. It never changes.
 *
 * Each page begins after the end of the one before, so no row can fall between two. A last member,
 * the tail, has the next page's rows. It shows only while the list is open, which is until the tail
 * is full and gets an end of its own. A list with ends also keeps its head, the tail that it began
 * with, which shows whether the ends still suit it.
 *
 * A row whose key compares with no end is in no page. So a list that nears its last row also watches
 * itself uncut, before it says that it is whole. A node's limits are for each member, so it may refuse
 * the uncut list although it takes every page. The list then does without that check.
 */
export class PageLayout {
  #member;
  #by;
  #size;
  #ends;
  #isOpen;
  #asked;
  #check;

  /**
   * @param {Member} member
   * @param {PageOptions} options
   * @param {Value[][]} ends the keys that end the pages
   * @param {Check} check
   */
  constructor(
    member,
    { by, size = 50, ...others },
    ends = [],
    isOpen = true,
    asked = 1,
    check = "later",
  ) {
    refuseOthers("a list of pages", others);
    if (!Array.isArray(by) || by.length === 0) refuse("`by` must list the columns that sort it");
    if (!Number.isInteger(size) || size < 1 || size > LARGEST_SIZE) {
      refuse(`\`size\` must be a whole number from 1 to ${LARGEST_SIZE}`);
    }
    for (const name of ["after", "until", "limit"]) {
      if (member.query?.includes(`$${name}`) === false) refuse(`the query must use $${name}`);
      if (member.params?.[name] !== undefined) refuse(`the client sets $${name} itself`);
    }
    this.#member = member;
    this.#by = by;
    this.#size = size;
    this.#ends = ends;
    this.#isOpen = isOpen;
    this.#asked = asked;
    this.#check = check;
    const want = new Map(
      [...ends, null].map((until, i) => [
        `page ${i + 1}`,
        this.#memberKey(ends[i - 1] ?? null, until, until ? PINNED_LIMIT : size + 1),
      ]),
    );
    if (ends.length > 0) want.set("head", this.#memberKey(null, null, size + 1));
    if (check === "now") want.set("whole", this.#memberKey(null, null, PINNED_LIMIT));
    // The client can't read a named query, so one more member shows whether it obeys the limit.
    if (member.query === undefined) want.set("no rows", this.#memberKey(null, null, 0));
    /** @type {Want} */
    this.want = want;
  }

  /**
   * The rows of the pages and the tail, or undefined if the ends no longer suit the list.
   * @param {Item[][]} members the rows of each member that it wants
   */
  pagesAmong(members) {
    if (this.want.has("no rows") && members.at(-1)?.length) {
      refuse("the query must end with LIMIT $limit, and its definition must not fix $limit");
    }
    const pages = members.slice(0, this.#ends.length + 1);
    if (this.#ends.length === 0) return pages;
    const head = (members[pages.length] ?? []).map((row) => encode(this.#key(row)));
    if (this.#cutsRightly(pages, head[0])) return pages;
    if (this.#ends.every((end) => encode(end) === head[this.#size - 1])) {
      refuse("the query must compare the columns of `by` with $after and $until, in its own order");
    }
    return undefined;
  }

  /**
   * The rows of the uncut list, if it watches that.
   * @param {Item[][]} members as for `pagesAmong`
   */
  wholeAmong(members) {
    return members[[...this.want.keys()].indexOf("whole")];
  }

  /**
   * Once the keys have another type, an end compares with no row, and so hides it. Once they have
   * another order, the pages overlap.
   * @param {Item[][]} pages
   * @param {string | undefined} first the whole list's first key
   */
  #cutsRightly(pages, first) {
    const keys = pages.map((rows) => rows.map((row) => this.#key(row)));
    const all = keys.flat();
    const texts = keys.flatMap((page) => [...new Set(page.map(encode))]);
    return (
      texts[0] === first &&
      this.#ends.every((end) => all.some((key) => haveSameTypes(key, end))) &&
      // One end cuts a list in either order.
      (this.#ends.length === 1 || new Set(texts).size === texts.length)
    );
  }

  /** The layout of the first page. */
  restarted() {
    return this.#with([], true, 1, "later");
  }

  /** The same layout, for a list that can't be watched uncut. */
  unchecked() {
    return this.#with(this.#ends, this.#isOpen, this.#asked, "never");
  }

  /**
   * The start of the whole list, with no gap. So it stops at a page that has reached its limit.
   * @param {Item[][]} pages the rows of each member
   * @param {Item[] | undefined} whole
   */
  read(pages, whole) {
    const overfull = pages.findIndex(({ length }) => length >= PINNED_LIMIT);
    const known = (overfull < 0 ? pages : pages.slice(0, overfull + 1)).flat();
    const keys = known.map((row) => this.#key(row));
    if (new Set(keys.map(encode)).size < keys.length) {
      refuse(
        "two rows have the same key; end `by` with an id, and check the use of $after and $until",
      );
    }
    const isCut = this.#ends.length > 0 || keys.length > this.#size;
    if (isCut && keys.some((key, i) => !canCompare(key, keys[i + 1] ?? key))) {
      refuse("each column of `by` must hold values of one type, since > can't compare others");
    }
    const inTail = pages.at(-1)?.length ?? 0;
    const ahead = inTail - (this.#isOpen ? this.#size : 0);
    /** @type {(hidden: number, hasMore: boolean) => { rows: readonly Item[], hasMore: boolean }} */
    const allBut = (hidden, hasMore) => ({
      rows: Object.freeze(known.slice(0, known.length - hidden)),
      hasMore,
    });
    if (overfull >= 0) return allBut(0, true);
    if (ahead > 0) return allBut(ahead, true);
    const canCheck = known.length < PINNED_LIMIT && this.#check !== "never";
    if (this.#ends.length === 0 || !canCheck) return allBut(0, false);
    // The last rows wait for the uncut list, so that there really are more until then.
    if (!whole) return allBut(Math.max(1, inTail), true);
    if (whole.length > known.length) {
      refuse(
        "some rows are in no page; each column of `by` must hold values of one type, and never null",
      );
    }
    return allBut(0, false);
  }

  /**
   * The layout that suits these rows, which is mostly this one. It pins a full tail, splits long
   * pages and joins short ones. A list opens again once its tail or all that it shows is empty.
   * @param {Item[][]} pages
   * @param {Item[] | undefined} whole
   */
  fit(pages, whole) {
    const size = this.#size;
    /** @type {Value[][]} */
    const ends = [];
    let joined = 0;
    for (const [i, end] of this.#ends.entries()) {
      const rows = pages[i] ?? [];
      for (let count = size; count + size < rows.length; count += size)
        ends.push(this.#key(rows[count - 1]));
      joined += rows.length;
      if (i + 1 < this.#ends.length && joined + (pages[i + 1]?.length ?? 0) <= size) continue;
      ends.push(end);
      joined = 0;
    }
    const tail = pages.at(-1) ?? [];
    const pins = this.#isOpen && tail.length > size;
    if (pins) ends.push(this.#key(tail[size - 1]));
    const dropped = ends.splice(this.#asked + MOST_GROWTH);
    const hasRunOut = tail.length === 0 || pages.slice(0, -1).every(({ length }) => length === 0);
    const isOpen = dropped.length === 0 && (this.#isOpen ? !pins : hasRunOut);
    const isSame =
      ends.length === this.#ends.length && ends.every((end, i) => end === this.#ends[i]);
    const count = pages.reduce((sum, { length }) => sum + length, 0);
    // The uncut list is sent anew each time, so it stays while a few rows come and go.
    const isNear = tail.length <= size || (whole !== undefined && whole.length <= count + size);
    const isEnding = isNear && ends.length > 0 && dropped.length === 0 && count < PINNED_LIMIT;
    const due = isEnding ? "now" : "later";
    const check = this.#check === "never" ? "never" : due;
    return isSame && isOpen === this.#isOpen && check === this.#check
      ? this
      : this.#with(ends, isOpen, this.#asked, check);
  }

  /** The layout that shows one more page. */
  opened() {
    return this.#isOpen ? this : this.#with(this.#ends, true, this.#asked + 1, this.#check);
  }

  /** @type {(ends: Value[][], isOpen: boolean, asked: number, check: Check) => PageLayout} */
  #with(ends, isOpen, asked, check) {
    return new PageLayout(
      this.#member,
      { by: this.#by, size: this.#size },
      ends,
      isOpen,
      asked,
      check,
    );
  }

  /** @type {(after: Value, until: Value, limit: number) => string} */
  #memberKey(after, until, limit) {
    const params = { ...this.#member.params, after, until, limit: BigInt(limit) };
    return JSON.stringify(copy({ ...this.#member, params }));
  }

  /** @param {Item | undefined} row */
  #key(row) {
    return this.#by.map((name) => {
      const value = row?.[name];
      if (value === undefined) refuse(`the query must return the column "${name}"`);
      if (!canEndAPage(value)) {
        refuse(
          `"${name}" must not hold anything but a string, a number other than NaN, a boolean, a date, a time or a list of those. For a vertex or an edge, sort by elementId()`,
        );
      }
      return value;
    });
  }
}

/**
 * @param {string} problem
 * @returns {never}
 */
function refuse(problem) {
  throw new AbreastError({ code: "bad_request", message: `in a list of pages, ${problem}` });
}
