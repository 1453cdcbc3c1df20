package dev.abreast.transfer;

import dev.abreast.client.Client;
import dev.abreast.graph.FeatureLevel;
import dev.abreast.model.Commit;
import dev.abreast.model.HalfLoaded;
import dev.abreast.protocol.ValueJson;
import java.io.IOException;
import java.util.Map;

/**
 * Keeps a backup or an export out of a cluster whose nodes may show consoles a {@link HalfLoaded}
 * graph. Those of releases before 0.9.1 ignore the mark, and serve until the feature level rises.
 */
final class OldNodes {
  private static final int FIRST_LEVEL_THAT_CLOSES = FeatureLevel.NINE.number();
  private static final long POLL_MILLIS = 100;
  private static final int MOST_POLLS = 50;

  private OldNodes() {}

  private record Status(long level, long revision) {
    static Status of(Http http) throws IOException, InterruptedException {
      Map<?, ?> fields =
          ValueJson.decode(http.get("/v1/status")) instanceof Map<?, ?> map ? map : Map.of();
      return new Status(
          fields.get("feature_level") instanceof Long level ? level : FeatureLevel.ONE.number(),
          fields.get("revision") instanceof Long revision ? revision : 0);
    }

    boolean closes() {
      return level >= FIRST_LEVEL_THAT_CLOSES;
    }
  }

  /** To be called before a load begins. One that has begun must go on, to make the graph whole. */
  static void requireNone(Client client, Http http) throws IOException, InterruptedException {
    if (!http.hasToken()) {
      return; // Only a token makes a console.
    }
    Status status = Status.of(http);
    if (!status.closes() || status.revision() == 0) {
      // A replica learns the level only from a revision, and takes it for the newest until then.
      long revision = client.commit(Commit.of()).join().revision();
      status = Status.of(http);
      for (int polls = 0; status.revision() < revision && polls < MOST_POLLS; polls++) {
        Thread.sleep(POLL_MILLIS);
        status = Status.of(http);
      }
    }
    if (status.revision() == 0) {
      throw new IllegalArgumentException(
          "the node that answered has no revision, so it can't tell the cluster's feature level. This has loaded nothing: give only the addresses of ready nodes, and run it again");
    }
    if (!status.closes()) {
      throw new IllegalArgumentException(
          "the cluster is at feature level %d, so a node of a release before 0.9.1 could show consoles a half-loaded graph. This has loaded nothing: upgrade every node, and run it again"
              .formatted(status.level()));
    }
  }
}
