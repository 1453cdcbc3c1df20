package dev.abreast.cypher;

import dev.abreast.cypher.ast.Clause;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Words;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Limits;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A statement that can be run for some of its first vertices at a time. One vertex of its first
 * MATCH clauses <b>leads</b>, and each batch binds that to other ids.
 *
 * @param text the whole statement, with any {@code CALL { } IN TRANSACTIONS} written out
 * @param match its first MATCH clauses
 * @param variable that of the leading vertex, in backquotes
 * @param label the leading vertex's, if it has one
 * @param mostRows the n of {@code IN TRANSACTIONS OF n ROWS}
 * @param isOneByOne whether the clauses for one leading vertex must end before the next one's start
 */
public record BulkStatement(
    String text,
    String match,
    String variable,
    @Nullable String label,
    int mostRows,
    boolean isOneByOne) {
  private static final String GIVEN_NAME = "the vertex";
  private static final List<String> MAKERS = List.of("CREATE", "MERGE", "SET", "FOREACH");
  private static final List<String> WRITES =
      List.of("CREATE", "MERGE", "SET", "FOREACH", "REMOVE", "DETACH DELETE", "DELETE");
  private static final List<String> READS =
      List.of("MATCH", "OPTIONAL MATCH", "OPTIONAL CALL", "CALL", "WITH", "UNWIND", "RETURN");

  /** The words that belong with the token after them, which then starts no clause. */
  private static final List<String> PREFIXES =
      List.of(".", ":", "|", "&", "AS", "ON", "STARTS", "ENDS");

  /** A clause, with its keyword in capitals. */
  private record Part(String keyword, String text) {}

  /** A vertex of a pattern, and the place of the token after its bracket. */
  private record Candidate(@Nullable String name, @Nullable String label, int place) {}

  /**
   * Reads a statement that starts with MATCH.
   *
   * @throws AbreastException if it is faulty, or if batches would change its meaning
   */
  public static BulkStatement parse(String given) {
    List<Part> parts = partsOf(given);
    if (parts.isEmpty() || !parts.getFirst().keyword.equals("MATCH")) {
      throw refusal("it must start with MATCH");
    }
    if (!parts.getLast().keyword.equals("CALL")) {
      return of(given, Limits.CHANGES_IN_COMMIT, false);
    }
    Words call = new Words(parts.removeLast().text);
    call.expect("CALL");
    String imports = call.take("(") ? upTo(")", call) : null;
    call.expect("{");
    List<Part> body = partsOf(upTo("}", call));
    call.expect("IN TRANSACTIONS");
    int rows = Limits.CHANGES_IN_COMMIT;
    if (call.take("OF")) {
      rows = call.number(1, rows);
      call.expect(call.sees("ROW") ? "ROW" : "ROWS");
    }
    var _ = call.take("ON ERROR FAIL");
    call.expectEnd();
    if (imports == null && !body.isEmpty() && body.getFirst().keyword.equals("WITH")) {
      parts.add(body.removeFirst());
    } else {
      parts.add(
          new Part(
              "WITH",
              "WITH " + (imports == null || imports.isEmpty() ? "1 AS `no import`" : imports)));
    }
    parts.addAll(body);
    return of(join(parts), rows, body.size() > 1);
  }

  private static BulkStatement of(String text, int mostRows, boolean isOneByOne) {
    requireRowByRow(Cypher.parseWriting(text));
    List<Part> parts = partsOf(text);
    int matches = (int) parts.stream().takeWhile(part -> part.keyword.equals("MATCH")).count();
    String match = join(parts.subList(0, matches));
    List<String> written = namesIn(parts, WRITES, false);
    Candidate leader =
        candidatesIn(match).stream()
            .min(
                Comparator.<Candidate>comparingLong(
                        each -> Integer.toUnsignedLong(written.indexOf(each.name)))
                    .thenComparing(each -> each.label == null))
            .orElseThrow(() -> refusal("its MATCH needs a vertex outside any function"));
    if (namesIn(parts, MAKERS, true).stream()
        .anyMatch(made -> leader.label == null || made.equals(leader.label))) {
      throw refusal(
          "a later batch could come to the vertices that it creates or labels; give the vertex that it changes a label that it doesn't write");
    }
    String variable = Literals.backquote(leader.name == null ? GIVEN_NAME : leader.name);
    match = leader.name == null ? inserted(variable, match, leader.place) : match;
    String rest = join(parts.subList(matches, parts.size()));
    if (BatchOverlap.isIn(match, variable, rest)) {
      throw refusal(
          "one batch could change what its MATCH finds in a later one. If labels, types and directions can't rule that out, mark what it finds with a new property, and match that in a second update");
    }
    return new BulkStatement(
        match + "\n" + rest, match, variable, leader.label, mostRows, isOneByOne);
  }

  private static void requireRowByRow(WritingQuery query) {
    if (query.writes().isEmpty() || !query.reads().columns().isEmpty()) {
      throw refusal("it must write, and return nothing");
    }
    if (query.reads().shape().clauses().stream()
        .anyMatch(clause -> clause instanceof Clause.Aggregate || clause instanceof Clause.Slice)) {
      throw refusal(
          "an aggregate, DISTINCT or LIMIT would see only one batch; put it in a subquery, such as COUNT { } or CALL (x) { }");
    }
  }

  private static List<Part> partsOf(String text) {
    Words words = new Words(text);
    List<Part> parts = new ArrayList<>();
    while (!words.isAtEnd()) {
      int start = words.place();
      String keyword = keywordAt(words);
      if (keyword == null) {
        throw words.unexpected("a clause, such as MATCH or SET");
      }
      words.expect(keyword);
      // A variable, such as call, may be spelled like a keyword.
      boolean needsOperand = true;
      while (!words.isAtEnd() && (needsOperand || keywordAt(words) == null)) {
        needsOperand = words.sees(",");
        if (words.sees("ORDER BY")) {
          throw refusal("batches go by id, and can follow no ORDER BY");
        }
        skipPhrase(words);
      }
      parts.add(new Part(keyword, words.textSince(start)));
    }
    return parts;
  }

  private static void skipPhrase(Words words) {
    if (PREFIXES.stream().anyMatch(words::sees)) {
      words.skip();
    }
    words.skip();
  }

  private static @Nullable String keywordAt(Words words) {
    return Stream.concat(READS.stream(), WRITES.stream())
        .filter(keyword -> words.sees(keyword) && !words.sees(keyword + " ."))
        .findFirst()
        .orElse(null);
  }

  private static List<Candidate> candidatesIn(String match) {
    List<Candidate> candidates = new ArrayList<>();
    boolean isInPattern = false;
    for (Words words = new Words(match); !words.isAtEnd(); ) {
      isInPattern = words.sees("MATCH") || (isInPattern && !words.sees("WHERE"));
      boolean isVertex = isInPattern && words.sees("(") && !words.sees("( (");
      int start = words.place();
      skipPhrase(words);
      if (isVertex) {
        Words vertex = new Words(words.textSince(start));
        vertex.expect("(");
        String name = vertex.seesName() ? vertex.name() : null;
        String label = vertex.take(":") && vertex.seesName() ? vertex.name() : null;
        candidates.add(
            new Candidate(name, vertex.sees("|") || vertex.sees("&") ? null : label, start + 1));
      }
    }
    return candidates;
  }

  /**
   * The labels that some kinds of clause may give to a vertex, or else all their names, in order.
   */
  private static List<String> namesIn(List<Part> parts, List<String> keywords, boolean areLabels) {
    return new Words(join(parts.stream().filter(part -> keywords.contains(part.keyword)).toList()))
        .names(areLabels);
  }

  private static String inserted(String name, String text, int place) {
    Words words = new Words(text);
    while (words.place() < place - 1) {
      words.skip();
    }
    words.expect("(");
    String before = words.textSince(0);
    return before + name + text.substring(before.length());
  }

  private static String upTo(String bracket, Words words) {
    int start = words.place();
    while (!words.sees(bracket)) {
      words.skip();
    }
    String inside = words.textSince(start);
    words.expect(bracket);
    return inside;
  }

  private static String join(List<Part> parts) {
    return String.join("\n", parts.stream().map(Part::text).toList());
  }

  private static AbreastException refusal(String reason) {
    return new AbreastException(ErrorCode.UNSUPPORTED, "this can't run in batches: " + reason);
  }
}
