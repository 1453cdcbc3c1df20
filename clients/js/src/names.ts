import type { MemberResult, Value } from "./types.js";

declare global {
  /** The cluster's named queries, which the output of `abreast define --types` adds. */
  interface AbreastQueries {}
  /** The same for its named writes. */
  interface AbreastWrites {}
}

type AnyParams = Record<string, Value>;
type AnyRow = Record<string, Value>;

/** Until some definition has been declared, any name passes. */
type IfDeclared<Checked, Otherwise> = [keyof AbreastQueries | keyof AbreastWrites] extends [never]
  ? Otherwise
  : Checked;

type Field<Definition, Name extends string> = Definition extends Record<Name, infer T> ? T : never;

/** `params` may be left out only if every parameter may. */
type WithParams<Params> =
  Record<never, never> extends Params ? { params?: Params } : { params: Params };

type CallOf<Definitions> = IfDeclared<
  {
    [Name in keyof Definitions]: { name: Name } & WithParams<Field<Definitions[Name], "params">>;
  }[keyof Definitions],
  { name: string; params?: AnyParams }
>;

export type NamedQuery = CallOf<AbreastQueries>;
export type NamedWrite = CallOf<AbreastWrites>;

/** A query's text, or the name of one that the cluster has. */
export type Query = string | { name: IfDeclared<keyof AbreastQueries, string> };

type FieldOf<Q, Name extends string, Otherwise> = Q extends {
  name: infer N extends keyof AbreastQueries;
}
  ? Field<AbreastQueries[N], Name>
  : Otherwise;

export type ParamsOf<Q> = FieldOf<Q, "params", AnyParams>;

/** The type of a row: the one that the caller gives, or else that of the named query. */
export type RowOf<Q, Given = never> = [Given] extends [never] ? FieldOf<Q, "row", AnyRow> : Given;

/** The arguments that follow a query. */
export type ParamsAnd<Q, Options> =
  Record<never, never> extends ParamsOf<Q>
    ? [params?: ParamsOf<Q>, options?: Options]
    : [params: ParamsOf<Q>, options?: Options];

/** Tells `records` the type of a row. No result has such a field. */
export type Typed<Row> = { readonly " row"?: Row };

export type ResultOf<Member> = Member extends { name: keyof AbreastQueries }
  ? MemberResult & Typed<RowOf<Member>>
  : MemberResult;

/** What the statements of a named write return, in order. */
export type ResultsOf<Name, Result> = Name extends keyof AbreastWrites
  ? TypedEach<Field<AbreastWrites[Name], "results">, Result>
  : readonly Result[];

type TypedEach<Rows, Result> = { readonly [I in keyof Rows]: Result & Typed<Rows[I]> };

/** Rejects the parameters that a query lacks, which inference alone would let pass. */
export type Exact<Member> = Member extends { name: keyof AbreastQueries; params: infer Given }
  ? { params: Record<Exclude<keyof Given, keyof ParamsOf<Member>>, never> }
  : unknown;

export type ExactEach<Members> = { [Name in keyof Members]: Exact<Members[Name]> };

export type Edit<Row, Params = AnyParams> = (
  rows: readonly Readonly<Row>[],
  params: Params,
) => readonly Readonly<Row>[];

/** An edit of one query's rows, whatever its parameters. */
export type QueryEdit =
  | { query: string; name?: never; edit: Edit<AnyRow> }
  | IfDeclared<
      {
        [Name in keyof AbreastQueries]: {
          name: Name;
          query?: never;
          edit: Edit<RowOf<{ name: Name }>, ParamsOf<{ name: Name }>>;
        };
      }[keyof AbreastQueries],
      { name: string; query?: never; edit: Edit<AnyRow> }
    >;
