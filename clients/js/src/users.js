/** @typedef {{ name: string | undefined, subject?: string | undefined }} User */

/**
 * The users of each client, for the library's own use.
 * @type {WeakMap<object, Users>}
 */
export const USERS = new WeakMap();

/** Keeps track of whom a client acts for, so that no user gets another's commits or rows. */
export class Users {
  /**
   * The latest, even if its token has expired. The first gets its name once that is known.
   * @type {User}
   */
  current = { name: undefined };
  /** Whether a node has refused the token and none has greeted since. */
  isRefused = false;
  /**
   * They hear of a new user once its token has been sent.
   * @type {Set<() => void>}
   */
  listeners = new Set();
  #hasLapsed;

  /** @param {() => boolean} hasLapsed whether the token has expired with no node there to say so */
  constructor(hasLapsed = () => false) {
    this.#hasLapsed = hasLapsed;
  }

  /** Whether anyone may come next. */
  get isSignedOut() {
    return this.isRefused || this.#hasLapsed();
  }

  /**
   * @param {string | undefined} name that of a token's holder, or a greeting's scope of writers
   * @param {string | undefined} subject what stays the same while it has the same writer names
   */
  note(name, subject = name) {
    this.current.name ??= name;
    this.current.subject ??= subject;
    if (name === undefined || name === this.current.name) return;
    this.current = { name, subject };
    queueMicrotask(() => {
      for (const listener of [...this.listeners]) listener();
    });
  }
}
