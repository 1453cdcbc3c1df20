package dev.abreast.follow;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.abreast.model.Commit;
import dev.abreast.protocol.RequestJson;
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
        "the graph has vertices labelled %s that PostgreSQL lacks, which another follower may have left under release 0.3.0. Run again with --recopy to delete them. If they are your own, say so and run again: %s"
            .formatted(
                String.join(" and ", labels),
                commandToSet(follower, Bookmark.USERS_VERTICES, true)));
  }

  static CannotFollow truncatesUsersData(Table table, long surplus) {
    return new CannotFollow(
        "%s was truncated, and the graph has %,d more %s than it had rows. Nothing shows which are your own, so remove them or give them %s, and run this again"
            .formatted(
                table.relation.name(),
                surplus,
                dataOf(table),
                table.link == null ? "another first label" : "a key"));
  }

  /** {@code word} is what the user sets {@link Bookmark#MAY_TRUNCATE} to, for these tables. */
  static CannotFollow truncatesUncounted(List<Table> tables, String follower, List<Long> word) {
    return new CannotFollow(
        "a truncate would remove the %s, and the earlier release kept no count that shows whether some are your own. Give any vertices of yours another first label, and any edges a key. Then say so and run again: %s"
            .formatted(
                tables.stream().map(CannotFollow::dataOf).collect(joining(" and the ")),
                commandToSet(follower, Bookmark.MAY_TRUNCATE, word)));
  }

  static CannotFollow removesDoubtedEdges(String counts, String examples, String follower) {
    return new CannotFollow(
        "the backlog would remove edges with no key (%s), such as %s. A release before 0.9.2 may have made this copy, and then nothing shows whether a foreign key gave them. If you have such edges of your own, give them a key. Then say so and run again: %s"
            .formatted(counts, examples, commandToSet(follower, Bookmark.MAY_UNLINK, true)));
  }

  private static String dataOf(Table table) {
    Table.Reference link = table.link;
    return link == null
        ? "vertices labelled " + table.start.label()
        : "edges of the type " + link.type();
  }

  private static String commandToSet(String follower, String property, Object value) {
    Commit set = Commit.of().withJobSteps(List.of(Bookmark.set(follower, property, value)));
    return "abreast commit '" + new String(RequestJson.encodeCommit(set), UTF_8) + "'";
  }

  CannotFollow kept() {
    return new CannotFollow(String.valueOf(getMessage()), true);
  }
}
