import { Client } from "./client.js";

export { AbreastError } from "./error.js";
export { records } from "./records.js";
export { unchanged } from "./unchanged.js";
export { Client };

/** @typedef {import("./types.js").Change} Change */
/** @typedef {import("./types.js").ClientOptions} ClientOptions */
/** @typedef {import("./types.js").Commit} Commit */
/** @typedef {import("./types.js").CommitResult} CommitResult */
/** @typedef {import("./types.js").Committed} Committed */
/** @typedef {import("./types.js").ConnectionState} ConnectionState */
/** @typedef {import("./types.js").EdgeId} EdgeId */
/** @typedef {import("./types.js").EdgePattern} EdgePattern */
/** @typedef {import("./types.js").Guard} Guard */
/** @typedef {import("./types.js").Member} Member */
/** @typedef {import("./types.js").MemberResult} MemberResult */
/** @typedef {import("./types.js").PageOptions} PageOptions */
/** @typedef {import("./types.js").PagesState} PagesState */
/** @typedef {import("./types.js").Property} Property */
/** @typedef {import("./types.js").ResultPage} ResultPage */
/** @typedef {import("./types.js").Revision} Revision */
/** @typedef {import("./types.js").Row} Row */
/** @typedef {import("./types.js").Value} Value */
/** @typedef {import("./types.js").VertexId} VertexId */
/**
 * @template {string} [Name=string]
 * @typedef {import("./types.js").GroupState<Name>} GroupState
 */
/**
 * @template Asked
 * @typedef {import("./types.js").StateOf<Asked>} StateOf
 */
/**
 * @template {string} [Name=string]
 * @typedef {import("./types.js").Members<Name>} Members
 */
/**
 * @template {string} [Name=string]
 * @typedef {import("./client.js").Group<Name>} Group
 */

/**
 * Returns a client at once. It connects in the background, and requests wait for that.
 * @param {string | readonly string[]} urls some nodes of one cluster, or its load balancer
 * @param {ClientOptions} [options]
 */
export function connect(urls, options = {}) {
  return new Client(urls, options);
}
