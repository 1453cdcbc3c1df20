/** @import { Client } from "./client.js" */
/** @import { AbreastError } from "./error.js" */
/** @import { GroupState, Members } from "./types.js" */
import { useEffect, useState } from "react";
import { encode } from "./json.js";

/**
 * Watches a group for as long as the component is mounted.
 *
 * `members` is compared by value. When it changes, `state` is undefined until the new group's first
 * push, so a component never shows rows for parameters that it no longer has.
 * @template {string} Name
 * @param {Client} client
 * @param {Members<Name>} members
 * @returns {{ state?: GroupState<Name>, error?: AbreastError }}
 */
export function useGroup(client, members) {
  const wanted = encode(members);
  const [seen, setSeen] = useState(
    /** @type {{ client?: Client, wanted?: string, state?: GroupState, error?: AbreastError }} */ ({}),
  );
  useEffect(() => {
    const group = client.watch(
      JSON.parse(wanted),
      (state) => setSeen({ client, wanted, state }),
      (error) => setSeen({ client, wanted, state: group.state, error }),
    );
    return group.close;
  }, [client, wanted]);
  const isCurrent = seen.client === client && seen.wanted === wanted;
  return isCurrent ? { state: seen.state, error: seen.error } : {};
}
