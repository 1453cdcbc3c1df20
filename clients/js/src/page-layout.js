/** @import { Want } from "./shared-group.js" */
/** @import { Member, MemberResult, PageOptions, Value } from "./types.js" */
import { comparesOneKey, comparesOwnKey } from "./compared-key.js";
import { AbreastError, refuseOthers } from "./error.js";
import { copy, encode } from "./json.js";
import { canBeSentBack, canCompare, canEndAPage, haveSameTypes } from "./page-keys.js";
import { records } from "./records.js";
import { strayQuery } from "./stray-query.js";

/** @typedef {Readonly<Record<string, Value>>} Item */

/**
 * How a list finds rows that are in no page: by so many uncut rows, or else by a query for those
 * that don't compare with all ends. With `sortsAfter`, the rows past each end stand in for that query.
 * @typedef {number | "strays" | "none"} Check
 */

/**
 * What a layout's members hold at one revision.
 * @typedef {object} Reading
 * @property {Map<string, Item[]>} rows by the member's name
 * @property {Item[][]} pages the pages and the tail
 * @property {boolean} isTotal whether the query compares keys as ORDER BY does
 */

/** The uses of an end that leave no key out of its page. */
const TOTAL_USES =
  /\$(after|until)\s+IS\s+NULL|sortsAfter\(\s*(\[[^\]$]*\]\s*,\s*\$(after|until)\s*\)|\$(after|until)\s*,)/gi;

/** These sort before every key. Taken apart by `[0]`, the first has a null, which sorts last. */
const LEAST_ENDS = [[], [{}]];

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
 * Most lists are never read past their first page, so one has no ends until more is asked for.
 *
 * Each page begins after the end of the one before, so no row can fall between two. A last member,
 * the tail, has the next page's rows. It shows only while the list is open, which is until the tail
 * is full and gets an end of its own. A list with ends also keeps its head, the tail that it began
 * with, which shows whether the ends still suit it.
 *
 * With `sortsAfter`, every key lies in one page. Unless the query's text shows that, the client finds
 * out by probes. Their ends enclose all keys in the order of ORDER BY, and none by `<` and `>`. The query
 * may still compare the wrong values. If its text shows the right ones, it can only cut in the wrong way,
 * so the list checks its first and its last end, by the rows from the end before.
 *
 * With those operators, a row whose key doesn't compare with an end is in no page. So any other list also
 * watches its start uncut, and no row shows unless that agrees with the pages up to there. If a node
 * refuses the uncut rows, the list asks for such strays directly. It fails if it can do neither.
 */
export class PageLayout {
  #member;
  #by;
  #size;
  #ends;
  #isOpen;
  #asked;
  #check;
  #mayBeTotal;
  #isPlainlyTotal;
  #comparesOwnKey;

  /**
   * @param {Member} member
   * @param {PageOptions} options
   * @param {Value[][]} ends the keys that end the pages
   * @param {Check} check
   * @param {boolean} mayBeTotal
   */
  constructor(
    member,
    { by, size = 50, ...others },
    ends = [],
    isOpen = true,
    asked = 1,
    check = size + 1,
    mayBeTotal = member.query === undefined || /sortsAfter/i.test(member.query),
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
    this.#mayBeTotal = mayBeTotal;
    const otherUses = member.query?.replace(TOTAL_USES, "");
    this.#isPlainlyTotal =
      mayBeTotal && otherUses !== undefined && !/\$(after|until)\b/.test(otherUses);
    this.#comparesOwnKey = this.#isPlainlyTotal && comparesOwnKey(member.query ?? "", by);
    const want = new Map(
      [...ends, null].map((until, i) => [
        `page ${i + 1}`,
        this.#memberKey(ends[i - 1] ?? null, until, until ? PINNED_LIMIT : size + 1),
      ]),
    );
    if (ends.length > 0) {
      want.set("head", this.#memberKey(null, null, size + 1));
      for (const [page, limit] of this.#overruns()) {
        want.set(`from page ${page + 1}`, this.#memberKey(ends[page - 1] ?? null, null, limit));
      }
      if (typeof check === "number") want.set("uncut", this.#memberKey(null, null, check));
      const query = check === "strays" && !this.#isPlainlyTotal && strayQuery(member.query ?? "");
      if (query) want.set("strays", this.#memberKey(ends, null, 1, { query }));
      const greatest = [null, ...by.map(() => null)];
      for (const [i, least] of mayBeTotal && !this.#isPlainlyTotal ? LEAST_ENDS.entries() : []) {
        want.set(`probe rising ${i}`, this.#memberKey(least, greatest, 1));
        want.set(`probe falling ${i}`, this.#memberKey(greatest, least, 1));
      }
    }
    // The client can't read a named query, so one more member shows whether it obeys the limit.
    if (member.query === undefined) want.set("no rows", this.#memberKey(null, null, 0));
    /** @type {Want} */
    this.want = want;
  }

  /**
   * The pages that it also watches with no upper end, and by how many rows.
   * @returns {[number, number][]}
   */
  #overruns() {
    if (this.#comparesOwnKey) return [[this.#ends.length - 1, this.#size + 1]];
    const isNeeded = this.#mayBeTotal && typeof this.#check !== "number";
    // A longer page is split.
    return isNeeded ? this.#ends.map((_, page) => [page, 2 * this.#size + 1]) : [];
  }

  /**
   * What its members hold, or undefined if the ends no longer suit the list.
   * @param {MemberResult[]} results that of each member that it wants
   * @returns {Reading | undefined}
   */
  reading(results) {
    const rows = new Map(
      [...this.want.keys()].map((name, i) => {
        const result = /** @type {MemberResult} */ (results[i]);
        return [name, result.error && name.startsWith("probe") ? [] : records(result)];
      }),
    );
    if (rows.get("no rows")?.length) {
      refuse("the query must end with LIMIT $limit, and its definition must not fix $limit");
    }
    const pages = [...rows.values()].slice(0, this.#ends.length + 1);
    // With no ends there is nothing to compare, so no row can be missing.
    if (this.#ends.length === 0) return { rows, pages, isTotal: this.#mayBeTotal };
    const isTotal =
      this.#isPlainlyTotal ||
      ["rising", "falling"].some((way) =>
        LEAST_ENDS.every((_, i) => rows.get(`probe ${way} ${i}`)?.length),
      );
    const head = (rows.get("head") ?? []).map((row) => this.#key(row, isTotal));
    if (this.#cutsRightly(pages, head[0], isTotal)) return { rows, pages, isTotal };
    if (this.#ends.every((end) => encode(end) === encode(head[this.#size - 1] ?? []))) {
      refuseComparison();
    }
    return undefined;
  }

  /**
   * Once the keys have another type, an end compares with no row, and so hides it. Once they have
   * another order, the pages overlap.
   * @param {Item[][]} pages
   * @param {Value[] | undefined} first the whole list's first key
   * @param {boolean} isTotal
   */
  #cutsRightly(pages, first, isTotal) {
    const keys = pages.map((rows) => rows.map((row) => this.#key(row, isTotal)));
    const all = keys.flat();
    const texts = keys.flatMap((page) => [...new Set(page.map(encode))]);
    return (
      texts[0] === (first && encode(first)) &&
      (isTotal || this.#ends.every((end) => all.some((key) => haveSameTypes(key, end)))) &&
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
    /** @type {(check: Check, mayBeTotal?: boolean) => PageLayout} */
    const checking = (...how) => this.#with(this.#ends, this.#isOpen, this.#asked, ...how);
    const [name] = [...this.want].find(([, key]) => key === refused) ?? [];
    if (name === "uncut") return checking("strays");
    if (name === "strays") return checking("none");
    return name?.startsWith("probe") ? checking(this.#check, false) : undefined;
  }

  /**
   * The start of the whole list, with no gap. So it stops where any member reaches its limit.
   * @param {Reading} reading
   */
  read({ rows, pages, isTotal }) {
    const overfull = pages.findIndex(({ length }) => length >= PINNED_LIMIT);
    const known = (overfull < 0 ? pages : pages.slice(0, overfull + 1)).flat();
    const keys = known.map((row) => this.#key(row, isTotal));
    if (new Set(keys.map(encode)).size < keys.length) {
      refuse(
        "two rows have the same key; end `by` with an id, and check the use of $after and $until",
      );
    }
    const isCut = this.#ends.length > 0 || keys.length > this.#size;
    if (isCut && !isTotal && keys.some((key, i) => !canCompare(key, keys[i + 1] ?? key))) {
      refuse(
        "each column of `by` must hold values of one type, unless the query uses sortsAfter()",
      );
    }
    if (isTotal && this.#ends.length > 0) {
      const { query } = this.#member;
      // A node checks this for a named query, when it is defined.
      if (typeof this.#check !== "number" && query !== undefined && !comparesOneKey(query)) {
        refuse(
          "it costs too much to look for rows that are in no page; give sortsAfter() the same list for $after and $until",
        );
      }
      this.#requireSameStart(rows.get("head"), pages, this.#size + 1);
      for (const [page, limit] of this.#overruns()) {
        this.#requireSameStart(rows.get(`from page ${page + 1}`), pages.slice(page), limit);
      }
    }
    const inTail = pages.at(-1)?.length ?? 0;
    const ahead = inTail - (this.#isOpen ? this.#size : 0);
    let hasMore = overfull >= 0 || ahead > 0;
    let count = known.length - (overfull >= 0 ? 0 : Math.max(0, ahead));
    const uncut = rows.get("uncut");
    if (this.#ends.length > 0 && (!isTotal || (uncut && !this.#comparesOwnKey))) {
      let strays = rows.get("strays")?.filter((row) => {
        const key = this.#key(row, false);
        return !this.#ends.every((end) => canCompare(key, end));
      });
      if (uncut && typeof this.#check === "number") {
        if (count >= this.#check) [count, hasMore] = [this.#check - 1, true];
        const compared = hasMore ? uncut.slice(0, count) : uncut;
        strays = compared.filter(
          (row, i) => encode(this.#key(row, isTotal)) !== encode(keys[i] ?? []),
        );
      }
      if (!strays) {
        refuse(
          "it costs too much to look for rows that > leaves out of every page; compare the whole key by sortsAfter()",
        );
      }
      if (strays.length > 0) {
        if (isTotal) refuseComparison();
        refuse("some rows are in no page; compare the whole key by sortsAfter()");
      }
    }
    return { rows: Object.freeze(known.slice(0, count)), hasMore };
  }

  /**
   * @param {Item[] | undefined} uncut the first rows from where these pages start
   * @param {Item[][]} pages
   * @param {number} limit
   */
  #requireSameStart(uncut, pages, limit) {
    const known = pages.slice(0, limit).flat();
    const isWhole = pages.length <= limit && (pages.at(-1)?.length ?? 0) <= this.#size;
    const count = isWhole ? limit : Math.min(limit, known.length);
    /** @param {Item[]} rows */
    const start = (rows) => encode(rows.slice(0, count).map((row) => this.#key(row, true)));
    if (uncut && start(uncut) !== start(known)) refuseComparison();
  }

  /**
   * The layout that suits these rows, which is mostly this one. It pins a full tail, splits long
   * pages and joins short ones. A list opens again once its tail or all that it shows is empty.
   * @param {Reading} reading
   */
  fit({ pages, isTotal }) {
    const size = this.#size;
    /** @type {Value[][]} */
    const ends = [];
    let joined = 0;
    for (const [i, end] of this.#ends.entries()) {
      const rows = pages[i] ?? [];
      for (let count = size; count + size < rows.length; count += size)
        ends.push(this.#key(rows[count - 1], isTotal));
      joined += rows.length;
      if (i + 1 < this.#ends.length && joined + (pages[i + 1]?.length ?? 0) <= size) continue;
      ends.push(end);
      joined = 0;
    }
    const tail = pages.at(-1) ?? [];
    const isUncut = this.#ends.length === 0;
    const pins = this.#isOpen && tail.length > size && (!isUncut || this.#asked > 1);
    if (pins) ends.push(this.#key(tail[size - 1], isTotal));
    const dropped = ends.splice(this.#asked + MOST_GROWTH);
    const hasRunOut = tail.length === 0 || pages.slice(0, -1).every(({ length }) => length === 0);
    const isOpen = dropped.length === 0 && (this.#isOpen ? !pins || isUncut : hasRunOut);
    const isSame =
      ends.length === this.#ends.length && ends.every((end, i) => end === this.#ends[i]);
    const pinned = pages.flat().length - tail.length + (pins ? size : 0);
    const needed = Math.min(pinned, ends.length * 2 * size) + size + 1;
    // The head is then the uncut rows too.
    const check = this.#comparesOwnKey ? size + 1 : this.#checkFor(needed);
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
    if (rows > MOST_UNCUT) return "strays";
    const least = this.#size + 1;
    return Math.min(MOST_UNCUT, least * 2 ** Math.ceil(Math.log2(rows / least)));
  }

  /** The layout that shows one more page. */
  opened() {
    const isUnderWay = this.#isOpen && (this.#ends.length > 0 || this.#asked > 1);
    return isUnderWay ? this : this.#with(this.#ends, true, this.#asked + 1, this.#check);
  }

  /** @type {(ends: Value[][], isOpen: boolean, asked: number, check: Check, mayBeTotal?: boolean) => PageLayout} */
  #with(ends, isOpen, asked, check, mayBeTotal = this.#mayBeTotal) {
    return new PageLayout(
      this.#member,
      { by: this.#by, size: this.#size },
      ends,
      isOpen,
      asked,
      check,
      mayBeTotal,
    );
  }

  /** @type {(after: Value, until: Value, limit: number, other?: Member) => string} */
  #memberKey(after, until, limit, other) {
    const params = { ...this.#member.params, after, until, limit: BigInt(limit) };
    return JSON.stringify(copy({ ...this.#member, ...other, params }));
  }

  /** @type {(row: Item | undefined, isTotal: boolean) => Value[]} */
  #key(row, isTotal) {
    return this.#by.map((name) => {
      const value = row?.[name];
      if (value === undefined) refuse(`the query must return the column "${name}"`);
      if (!canBeSentBack(value)) {
        refuse(`"${name}" must not hold a map, a path, a vertex or an edge; sort by elementId()`);
      }
      if (!isTotal && !canEndAPage(value)) {
        refuse(
          `"${name}" must not hold null, NaN, a duration or a point, unless the query uses sortsAfter()`,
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

/** @returns {never} */
export function refuseComparison() {
  refuse(
    "the query must compare the columns of `by` with $after and $until, in its own order, and keep the row at $until",
  );
}
