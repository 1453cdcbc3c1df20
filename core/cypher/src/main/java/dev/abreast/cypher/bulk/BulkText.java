package dev.abreast.cypher.bulk;

import static dev.abreast.cypher.bulk.BulkStatement.refusal;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.grammar.CypherParser.ActionContext;
import dev.abreast.cypher.grammar.CypherParser.PathContext;
import dev.abreast.cypher.grammar.CypherParser.WithContext;
import dev.abreast.cypher.syntax.Literals;
import dev.abreast.cypher.syntax.Words;
import dev.abreast.model.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The text of a {@link BulkStatement}, with any {@code CALL { } IN TRANSACTIONS} taken apart. */
final class BulkText {
  private static final String NO_IMPORT = "no import";
  private static final List<String> WRITES =
      List.of("CREATE", "MERGE", "SET", "FOREACH", "REMOVE", "DETACH DELETE", "DELETE");
  private static final List<String> READS =
      List.of("MATCH", "OPTIONAL MATCH", "OPTIONAL CALL", "CALL", "WITH", "UNWIND", "RETURN");

  /** The words that belong with the token after them, which then starts no clause. */
  private static final List<String> PREFIXES =
      List.of(".", ":", "|", "&", "AS", "ON", "STARTS", "ENDS");

  /** A clause, with its keyword in capitals. */
  private record Part(String keyword, String text) {}

  /**
   * A {@code CALL { } IN TRANSACTIONS} as plain clauses, which mean the same for a single row.
   *
   * @param entry a WITH that only drops the variables that the body can't see
   */
  record Call(String entry, String body, int mostRows) {
    /** Whether FOREACH takes the body, and so can run it for one row after another. */
    boolean fitsLoop() {
      return ClauseEdits.clausesOf(body).stream()
          .allMatch(
              each -> each.clause() == null && paths(each).allMatch(p -> p.variable() == null));
    }

    private static Stream<PathContext> paths(ActionContext write) {
      if (write.create() != null) {
        return write.create().pattern().path().stream();
      }
      return write.merge() == null ? Stream.of() : Stream.of(write.merge().path());
    }
  }

  /** The first MATCH clauses. */
  final String match;

  /** The other clauses before any call. */
  final String outer;

  final @Nullable Call call;

  private final String given;
  private final List<Part> parts;

  BulkText(String given) {
    this.given = given;
    parts = partsOf(given);
    int matches = (int) parts.stream().takeWhile(part -> part.keyword.equals("MATCH")).count();
    if (matches == 0) {
      throw refusal("it must start with MATCH");
    }
    Part last = parts.getLast().keyword.equals("CALL") ? parts.removeLast() : null;
    match = join(parts.subList(0, matches));
    outer = join(parts.subList(matches, parts.size()));
    call = last == null ? null : addCall(new Words(last.text));
  }

  /**
   * Each clause on a line of its own. Stored bookmarks are named after this, so it must not change.
   */
  String outline() {
    return join(parts);
  }

  /** The names in the clauses that write, in order. */
  List<String> writtenNames() {
    return new Words(join(parts.stream().filter(part -> WRITES.contains(part.keyword)).toList()))
        .names();
  }

  /** A name like this one that the statement doesn't use. */
  String fresh(String name) {
    return unusedIn(given, name);
  }

  static String unusedIn(String text, String name) {
    String unused = name;
    for (int i = 2; text.contains(unused); i++) {
      unused = name + " " + i;
    }
    return unused;
  }

  private Call addCall(Words words) {
    words.expect("CALL");
    String imports = words.take("(") ? upTo(")", words) : null;
    words.expect("{");
    List<Part> body = partsOf(upTo("}", words));
    words.expect("IN TRANSACTIONS");
    int rows = Limits.CHANGES_IN_COMMIT;
    if (words.take("OF")) {
      rows = words.number(1, rows);
      words.expect(words.sees("ROW") ? "ROW" : "ROWS");
    }
    var _ = words.take("ON ERROR FAIL");
    words.expectEnd();
    if (body.isEmpty() || !WRITES.contains(body.getLast().keyword)) {
      throw refusal("its CALL must end with a write, and return nothing");
    }
    if (imports == null && body.getFirst().keyword.equals("WITH")) {
      parts.addAll(body);
      return onlyImports(body.getFirst().text)
          ? new Call(body.getFirst().text, join(body.subList(1, body.size())), rows)
          : new Call("", join(body), rows);
    }
    List<String> names = imports == null ? List.of() : importedNames(new Words(imports));
    String listed = imports == null || imports.isEmpty() ? "1 AS `" + NO_IMPORT + "`" : imports;
    parts.add(new Part("WITH", "WITH " + listed));
    parts.addAll(body);
    String entry =
        names.isEmpty()
            ? "1 AS " + Literals.backquote(fresh(NO_IMPORT))
            : String.join(", ", names.stream().map(Literals::backquote).toList());
    return new Call("WITH " + entry, ClauseEdits.keepingInScope(names, join(body)), rows);
  }

  private List<String> importedNames(Words imports) {
    List<String> names = new ArrayList<>();
    if (imports.take("*")) {
      names.addAll(namesAfter(match + "\n" + outer));
    } else if (!imports.isAtEnd()) {
      do {
        names.add(imports.name());
      } while (imports.take(","));
    }
    if (!imports.isAtEnd()) {
      throw imports.unexpected("only variables in the brackets after CALL");
    }
    return names.stream().distinct().toList();
  }

  /** The variables that are in scope after the first clauses of the statement. */
  List<String> namesAfter(String clauses) {
    String spare = unusedIn(clauses, NO_IMPORT);
    String all = "%s\nRETURN *, 1 AS %s".formatted(clauses, Literals.backquote(spare));
    return Cypher.parseWriting(all).reads().columns().stream()
        .filter(name -> !name.equals(spare))
        .toList();
  }

  private static boolean onlyImports(String clause) {
    WithContext with = ClauseEdits.clausesOf(clause).getFirst().clause().with();
    return with.where() == null
        && with.projection().item().stream().allMatch(item -> item.name() == null);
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
        if (PREFIXES.stream().anyMatch(words::sees)) {
          words.skip();
        }
        words.skip();
      }
      parts.add(new Part(keyword, words.textSince(start)));
    }
    return parts;
  }

  private static @Nullable String keywordAt(Words words) {
    return Stream.concat(READS.stream(), WRITES.stream())
        .filter(keyword -> words.sees(keyword) && !words.sees(keyword + " ."))
        .findFirst()
        .orElse(null);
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
}
