package dev.abreast.model;

/** The sizes past which input is refused. */
public final class Limits {
  public static final int REQUEST_BYTES = 16 << 20;
  public static final int PUSH_BYTES = 64 << 20;

  /** Counts the edges that a delete or an unlink removes. */
  public static final int CHANGES_IN_COMMIT = 1_000_000;

  /** The same, for all the parts of a staged commit. */
  public static final int CHANGES_IN_STAGE = 5_000_000;

  /** Counts the stored properties that a commit removes, and the short ones that it writes anew. */
  public static final int REWRITTEN_BYTES_IN_COMMIT = 256 << 20;

  /** Counts the edges that match the pattern of each guard that also asks for values. */
  public static final int EDGES_COMPARED_IN_COMMIT = 30_000_000;

  /** Counts, at each visit to a vertex, its types and directions of edge past the first 1,000. */
  public static final int EDGE_LISTS_PASSED_IN_COMMIT = 200_000_000;

  /** The steps that a commit's Cypher changes may take, before what its own size adds. */
  public static final int QUERY_STEPS_IN_COMMIT = 250_000;

  /** The JSON of all that a commit's Cypher changes return. It is kept, for retries. */
  public static final int RESULT_BYTES_IN_COMMIT = 2 << 20;

  /** Results up to this size are short. Longer ones cost steps, and have less room for retries. */
  public static final int SHORT_RESULT_BYTES = 16_000;

  /** The JSON of all named queries and writes together. */
  public static final int DEFINITION_BYTES = 1 << 20;

  public static final int CONSTRAINTS = 1000;

  public static final int JOBS = 1000;

  /** The records of all jobs together, and also the JSON of one commit's steps for them. */
  public static final int JOB_BYTES = 8 << 20;

  public static final int MEMBERS_IN_GROUP = 1000;
  public static final int ROWS_IN_MEMBER = 100_000;

  /** The same for a result that is read in pages. */
  public static final int ROWS_IN_PAGES = 1_000_000_000;

  /** The UTF-8 length of a label, an edge type, a property name or a writer. */
  public static final int NAME_BYTES = 256;

  /** The UTF-8 length of a vertex id or an edge key. */
  public static final int ID_BYTES = 1024;

  private Limits() {}
}
