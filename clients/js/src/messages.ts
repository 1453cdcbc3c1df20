import type { AbreastError } from "./error.js";
import type { Committed, MemberResult, Revision, Row } from "./types.js";

export interface Failure {
  code: string;
  message: string;
  index?: number | undefined;
  revision?: number | undefined;
  retry_after_ms?: number | undefined;
}

export interface Hello {
  op: "hello";
  id?: never;
  protocol: number;
  cluster: string;
  revision: number;
  nodes?: string[];
}

export interface Edit {
  remove?: number[];
  add?: [number, Row][];
  count: number;
}

export interface Push extends Committed {
  op: "snapshot" | "delta";
  id: number;
  base?: number;
  version?: number;
  fingerprint?: string;
  members?: Record<string, MemberResult | Edit>;
}

/** What a node sends. Any other `op` is ignored. */
export type Message =
  | Hello
  | Push
  | ({ op: "error"; id?: number; request?: string; nodes?: string[] } & Failure)
  | ({ op: "committed"; id: number } & Committed)
  | ({ op: "result"; id: number; members: Record<string, MemberResult> } & Committed)
  | { op: "lagging"; id: number; ms: number }
  | { op: "changed"; id: number; revisions: Revision[] }
  | { op: "subscribed" | "unsubscribed" | "alive"; id?: number };

/** Something unfinished, which a session starts again on each new connection. */
export interface Operation {
  /** Whether a node is serving it, which makes that node worth keeping. */
  readonly served: boolean;
  /** The id and text of the next attempt. */
  attempt(): [id: number, request: string];
  receive(message: Message): void;
  /** Hears of each message that may show that a lag is over. */
  overhear?(): void;
  /** The attempt got a refusal that may pass. Returns whether another node should be tried. */
  refused(failure: Failure): boolean;
  disconnected(reason: string): void;
  /** It is over; `answered` says whether a node refused it for good. */
  failed(error: AbreastError, answered: boolean): void;
}

export type Timer = ReturnType<typeof setTimeout> | undefined;
