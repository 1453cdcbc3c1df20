package dev.abreast.model;

/**
 * A graph that holds only a part of a backup or an export. The missing part may be what hides a row
 * or fails a guard, so consoles and followers of a database must wait for it.
 */
public final class HalfLoaded {
  /**
   * A graph is half loaded while a {@link Job} closes it, or while it has this vertex, as releases
   * before 0.10.0 leave it. A guard on the vertex's absence fails in both cases.
   */
  public static final VertexId MARK = new VertexId("_Import", "loading");

  /** What a console gets meanwhile. */
  public static final Failure REFUSAL =
      new Failure(
              ErrorCode.UNAVAILABLE,
              "the graph is closed to consoles until a restore or an import has finished")
          .retryAfter(1000);

  private HalfLoaded() {}
}
