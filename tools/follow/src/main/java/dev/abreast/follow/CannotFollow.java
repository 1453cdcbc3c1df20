package dev.abreast.follow;

import java.util.List;

/** Trouble that trying again won't mend. The graph stays at a state that the database had. */
public final class CannotFollow extends RuntimeException {
  private static final long serialVersionUID = 1;

  /** Whether the next start might not see the cause, though the graph has missed something. */
  final boolean mustBeKept;

  CannotFollow(String message) {
    this(message, false);
  }

  private CannotFollow(String message, boolean mustBeKept) {
    super(message);
    this.mustBeKept = mustBeKept;
  }

  /** For a cause after which only a new copy brings the graph back in step. */
  static CannotFollow withoutNewCopy(String cause) {
    return new CannotFollow(cause + ". Run again with --recopy to copy the database anew");
  }

  /** Only a place with no proof needs this kept, since the other log will grow past it. */
  static CannotFollow otherHistory(Place place) {
    CannotFollow stop =
        withoutNewCopy(
            "the graph is past the database, which has been restored or has lost transactions in a failover");
    return place.hasNoProof() ? stop.kept() : stop;
  }

  static CannotFollow unseenPartition(String partition, String table) {
    return withoutNewCopy(
            "the new partition %s of %s has been unlogged, or may have had rows when it was attached"
                .formatted(partition, table))
        .kept();
  }

  /** It is not kept, since the vertices may be the user's own, which a new copy would delete. */
  static CannotFollow strangeVertices(List<String> labels, String follower) {
    return new CannotFollow(
        "the graph has vertices labelled %s that PostgreSQL lacks, which another follower may have left under release 0.3.0. Run again with --recopy to delete them. If they are your own, say so and run again: abreast commit '{\"do\":[{\"put\":[\"%s\",\"%s\"],\"set\":{\"%s\":true}}]}'"
            .formatted(
                String.join(" and ", labels), Bookmark.LABEL, follower, Bookmark.USERS_VERTICES));
  }

  static CannotFollow truncatesUsersData(Table table, long surplus) {
    Table.Reference link = table.link;
    return new CannotFollow(
        "%s was truncated, and the graph has %,d more %s than it had rows. Nothing shows which are your own, so remove them or give them %s, and run this again. --recopy would delete them"
            .formatted(
                table.relation.name(),
                surplus,
                link == null
                    ? "vertices labelled " + table.start.label()
                    : "edges of the type " + link.type(),
                link == null ? "another first label" : "a key"));
  }

  CannotFollow kept() {
    return new CannotFollow(String.valueOf(getMessage()), true);
  }
}
