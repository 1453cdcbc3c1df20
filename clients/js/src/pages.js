/** @import { Item } from "./page-layout.js" */
/** @import { SharedGroup, Snapshot } from "./shared-group.js" */
/** @import { Member, MemberResult, PageOptions, PagesState } from "./types.js" */
import { AbreastError } from "./error.js";
import { PageLayout, refuseComparison } from "./page-layout.js";

/**
 * @typedef {object} PagesResult
 * @property {PagesState} [state]
 * @property {Member} [member] the one that the state is of
 * @property {AbreastError} [error]
 * @property {AbreastError} [noRoom] why there are no rows, if they wait for room on a node
 */

export const NOT_YET = "the rows asked for have not come yet";

/** The same rows lead to only a few layouts in a row, unless the query ignores where pages are cut. */
const MOST_TURNS = 50;

/**
 * A long list, whose pages are members of one group. The group changes from one layout's members
 * to the next one's in a single state. While a node lacks room for that, the list keeps the pages that
 * it shows, unless they are of a query or parameters that are no longer wanted.
 */
export class Pages {
  /** @type {PagesResult} */
  #result = {};
  /** @type {Set<() => void>} */
  #listeners = new Set();
  #untold = 0;
  #shared;
  /**
   * From the one that is wanted back to the one that shows, and then any that are still on their way.
   * @type {{ layout: PageLayout, member: Member }[]}
   */
  #layouts = [];
  /** @type {{ layout: PageLayout, results: MemberResult[], rows: readonly Item[], hasMore: boolean } | undefined} */
  #read;
  /** @type {(() => void) | undefined} */
  #release;
  /** @type {(() => void) | undefined} */
  #stopListening;

  /** @param {SharedGroup} shared */
  constructor(shared) {
    this.#shared = shared;
  }

  getResult = () => this.#result;

  /** @param {() => void} listener */
  subscribe = (listener) => {
    this.#listeners.add(listener);
    return () => void this.#listeners.delete(listener);
  };

  /**
   * Starts again from the first page of a query. The old rows stay, stale, until the new come.
   * @param {Member} member
   * @param {PageOptions} options
   */
  start(member, options) {
    this.#want(new PageLayout(member, options), member);
    this.#stopListening ??= this.#shared.subscribe(() => this.#update());
    this.#update();
  }

  /** Shows one more page, unless that is under way or there is none. */
  loadMore = () => {
    const [wanted] = this.#layouts;
    if (!wanted || wanted.member !== this.#result.member || !this.#result.state?.hasMore) return;
    const opened = wanted.layout.opened();
    if (opened === wanted.layout) return;
    this.#want(opened, wanted.member);
    this.#update();
  };

  stop() {
    this.#stopListening?.();
    this.#release?.();
    this.#stopListening = this.#release = undefined;
    this.#layouts = [];
    this.#result = {};
  }

  /**
   * @param {PageLayout} layout
   * @param {Member} member
   */
  #want(layout, member) {
    if (layout === this.#layouts[0]?.layout) return;
    this.#release?.();
    const shown = this.#layouts.find((one) => one.layout === this.#read?.layout);
    const standIn = shown?.member === member ? shown.layout.want : undefined;
    this.#release = this.#shared.hold(layout.want, standIn);
    this.#layouts.unshift({ layout, member });
  }

  #update() {
    try {
      this.#result = this.#resultAt(this.#shared.getSnapshot());
    } catch (error) {
      if (!(error instanceof AbreastError)) throw error;
      this.#result = { error };
    }
    // A listener that calls `loadMore` hears of that only once it has returned.
    if (this.#untold++ > 0) return;
    try {
      for (; this.#untold > 0; this.#untold--) {
        for (const listener of [...this.#listeners]) listener();
      }
    } finally {
      this.#untold = 0;
    }
  }

  /**
   * @param {Snapshot} snapshot
   * @param {number} turns how many layouts this snapshot has led to
   * @returns {PagesResult}
   */
  #resultAt(snapshot, turns = 0) {
    const { state, results, refusals, error } = snapshot;
    if (turns > MOST_TURNS) refuseComparison();
    const [wanted] = this.#layouts;
    if (!wanted) return {};
    if (this.#shared.users.isSignedOut && !this.#result.state) return { error };
    const keysOf = (/** @type {PageLayout} */ layout) => [...layout.want.values()];
    // A named query that costs too much is not refused, but has that error in place of its rows.
    const costlyCheckOf = (/** @type {PageLayout} */ layout) =>
      keysOf(layout).find(
        (key) => results.get(key)?.error?.code === "too_expensive" && layout.without(key),
      );
    const refused =
      keysOf(wanted.layout).find((key) => refusals.has(key)) ?? costlyCheckOf(wanted.layout);
    if (refused) {
      const cheaper = wanted.layout.without(refused);
      if (!cheaper) return { error: refusals.get(refused) };
      this.#want(cheaper, wanted.member);
      return this.#resultAt(snapshot, turns + 1);
    }
    /** @param {{ layout: PageLayout }} one */
    const isWhole = ({ layout }) =>
      keysOf(layout).every((key) => results.has(key)) && !costlyCheckOf(layout);
    const shown = this.#layouts.find(isWhole) ?? { ...wanted, layout: wanted.layout.restarted() };
    if (!isWhole(shown) || !state) return { error, noRoom: this.#shared.noRoom };
    const place = Math.max(0, this.#layouts.indexOf(shown));
    this.#layouts = this.#layouts.filter(
      (one, i) => i <= place || (!isWhole(one) && this.#shared.has(one.layout.want)),
    );

    const { layout, member } = shown;
    const own = keysOf(layout).map((key) => /** @type {MemberResult} */ (results.get(key)));
    if (this.#read?.layout !== layout || this.#read.results.some((old, i) => old !== own[i])) {
      const reading = layout.reading(own);
      if (!reading) {
        if (member === wanted.member) this.#want(layout.restarted(), member);
        this.#layouts = this.#layouts.filter((one) => one !== shown);
        return this.#resultAt(snapshot, turns + 1);
      }
      this.#read = { layout, results: own, ...layout.read(reading) };
      const fitted = shown === wanted ? layout.fit(reading) : layout;
      if (fitted !== layout) {
        this.#want(fitted, member);
        // The group may have all its members already, and then has no more news.
        return this.#resultAt(snapshot, turns + 1);
      }
    }
    const { rows, hasMore } = this.#read;
    const { revision, time } = state;
    const staleReason = member === wanted.member ? state.staleReason : NOT_YET;
    const live = staleReason === null;
    return {
      state: Object.freeze({ rows, hasMore, revision, time, live, staleReason }),
      member,
      error,
    };
  }
}
