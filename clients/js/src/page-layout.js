/** @import { Want } from "./shared-group.js" */
/** @import { Member, PageOptions, Value } from "./types.js" */
import { AbreastError, refuseOthers } from "./error.js";
import { copy, encode } from "./json.js";
import { canCompare, canEndAPage, haveSameTypes } from "./page-keys.js";
import { strayQuery } from "./stray-query.js";

/** @typedef {Readonly<Record<string, Value>>} Item */

/**
 * How a list finds rows that are in no page: by so many uncut rows, or else by a query for those
 * that don't compare with all ends. One end is cheaper, and still shows a fault in the first column.
 * @typedef {number | "all ends" | "one end" | "none"} Check
 */

const LARGEST_SIZE = 1000;

/** The limit of a page with two ends. It is split long before that, unless rows come in bulk. */
const PINNED_LIMIT = 10_000;

/** A node gives no member more rows. */
const MOST_UNCUT = 100_000;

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
 * A row whose key doesn't compare with an end is in no page. So a list also watches its start uncut,
 * and no row shows unless that agrees with the pages up to there. A node's limits are for each member,
 * so it may refuse the uncut rows although it takes every page. The list then asks for such strays
 * directly, if it can.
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
    check = size + 1,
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
    if (ends.length > 0) {
      want.set("head", this.#memberKey(null, null, size + 1));
      if (typeof check === "number") want.set("uncut", this.#memberKey(null, null, check));
      const query = (check === "all ends" || check === "one end") && strayQuery(member.query ?? "");
      const tested = check === "one end" ? ends.slice(0, 1) : ends;
      if (query) want.set("strays", this.#memberKey(tested, null, 1, { query }));
    }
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
    const head = this.#rowsOf("head", members).map((row) => encode(this.#key(row)));
    if (this.#cutsRightly(pages, head[0])) return pages;
    if (this.#ends.every((end) => encode(end) === head[this.#size - 1])) {
      refuse("the query must compare the columns of `by` with $after and $until, in its own order");
    }
    return undefined;
  }

  /** @type {(name: string, members: Item[][]) => Item[]} */
  #rowsOf(name, members) {
    return members[[...this.want.keys()].indexOf(name)] ?? [];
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
    return this.#with([], true, 1, this.#size + 1);
  }

  /**
   * The same pages with a cheaper check, if the member that a node has refused is only for that.
   * @param {string} refused
   */
  without(refused) {
    const isUncut = refused === this.want.get("uncut");
    if (!isUncut && refused !== this.want.get("strays")) return undefined;
    const fewer = this.#check === "all ends" ? "one end" : "none";
    return this.#with(this.#ends, this.#isOpen, this.#asked, isUncut ? "all ends" : fewer);
  }

  /**
   * The start of the whole list, with no gap. So it stops where any member reaches its limit.
   * @param {Item[][]} pages
   * @param {Item[][]} members as for `pagesAmong`
   */
  read(pages, members) {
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
    let hasMore = overfull >= 0 || ahead > 0;
    let count = known.length - (overfull >= 0 ? 0 : Math.max(0, ahead));
    let strays = this.#rowsOf("strays", members).filter((row) => {
      const key = this.#key(row);
      return !this.#ends.every((end) => canCompare(key, end));
    });
    if (this.#ends.length > 0 && typeof this.#check === "number") {
      const uncut = this.#rowsOf("uncut", members);
      if (count >= this.#check) [count, hasMore] = [this.#check - 1, true];
      const compared = hasMore ? uncut.slice(0, count) : uncut;
      strays = compared.filter((row, i) => encode(this.#key(row)) !== encode(keys[i] ?? []));
    }
    if (strays.length > 0) {
      refuse(
        "some rows are in no page; each column of `by` must hold values of one type, and never null",
      );
    }
    return { rows: Object.freeze(known.slice(0, count)), hasMore };
  }

  /**
   * The layout that suits these rows, which is mostly this one. It pins a full tail, splits long
   * pages and joins short ones. A list opens again once its tail or all that it shows is empty.
   * @param {Item[][]} pages
   */
  fit(pages) {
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
    const pinned = pages.flat().length - tail.length + (pins ? size : 0);
    const check = this.#checkFor(Math.min(pinned, ends.length * 2 * size) + size + 1);
    return isSame && isOpen === this.#isOpen && check === this.#check
      ? this
      : this.#with(ends, isOpen, this.#asked, check);
  }

  /**
   * The uncut rows are sent anew when their limit changes, so that doubles, and seldom falls.
   * @param {number} rows how many are needed
   * @returns {Check}
   */
  #checkFor(rows) {
    const check = this.#check;
    if (typeof check !== "number" || (rows <= check && check < 4 * rows)) return check;
    if (rows > MOST_UNCUT) return "all ends";
    const least = this.#size + 1;
    return Math.min(MOST_UNCUT, least * 2 ** Math.ceil(Math.log2(rows / least)));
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

  /** @type {(after: Value, until: Value, limit: number, other?: Member) => string} */
  #memberKey(after, until, limit, other) {
    const params = { ...this.#member.params, after, until, limit: BigInt(limit) };
    return JSON.stringify(copy({ ...this.#member, ...other, params }));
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
