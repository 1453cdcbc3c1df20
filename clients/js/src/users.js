/** @typedef {{ name: string | undefined }} User */

/** Keeps track of whom a client acts for, so that a commit is sent only as the user who made it. */
export class Users {
  /**
   * The latest, even if its token has expired. The first gets its name once that is known.
   * @type {User}
   */
  current = { name: undefined };

  /** @param {string | undefined} name that of a token's holder, or a greeting's scope of writers */
  note(name) {
    this.current.name ??= name;
    if (name !== undefined && name !== this.current.name) this.current = { name };
  }
}
