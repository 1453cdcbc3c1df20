package dev.abreast.view.watch;

import dev.abreast.graph.Snapshot;

/** Routes whole batches, for tests. */
public final class Routing {
  private static final int PIECE_CHANGES = 50;

  /** Hears of one of a router's present events. */
  public interface Hit {
    void of(int view, int event);
  }

  private Routing() {}

  public static void route(
      Router router, WatchIndex index, long after, Snapshot upTo, boolean merged, Hit hit) {
    Batch.inPieces(
        after,
        upTo,
        merged,
        PIECE_CHANGES,
        piece -> {
          for (router.begin(piece, 0, piece.size()); !router.isDone(); ) {
            router.proceed(index);
            for (int i = 0; i < router.hits.size(); i += 2) {
              hit.of(router.hits.getInt(i), router.hits.getInt(i + 1));
            }
          }
          return true;
        });
  }
}
