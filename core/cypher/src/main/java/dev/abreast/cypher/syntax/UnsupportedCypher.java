package dev.abreast.cypher.syntax;

import dev.abreast.cypher.grammar.CypherParser;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.antlr.v4.runtime.Token;

/** Names the Cypher that is left out, and says what to do instead. */
public final class UnsupportedCypher {
  private static final Set<String> COMPARISONS =
      Set.of("=", "<>", "!=", "<", "<=", ">", ">=", "=~", "IS");

  private static final Set<String> OPENERS = Set.of("(", "[");

  private static final String ONLY_READS =
      " is not supported here: queries and subqueries only read; write with a commit";

  private UnsupportedCypher() {}

  /** A negative cost anywhere fails such a search, so a commit would have to read every edge. */
  public static AbreastException cheapestInCommit() {
    return new AbreastException(
        ErrorCode.UNSUPPORTED,
        "a commit cannot search for cheapest paths; read the path first, and pass it as a parameter");
  }

  /**
   * The refusal of a guard or a write that searches for paths, in the editions before the sixth.
   */
  public static AbreastException searchInCommit() {
    return new AbreastException(
        ErrorCode.UNSUPPORTED,
        "a commit cannot search for shortest, cheapest or unbounded paths; give an upper bound of at most "
            + QueryLimits.PATH_LENGTH
            + ", as in [*1..5]");
  }

  /** The refusal of a path pattern in parentheses, other than the one step of a search. */
  public static AbreastException quantifiedPattern(Position position) {
    return position.unsupported(
        "quantified path patterns repeat one edge and have a vertex on each side, as in (a) ((x)-[:T]->(y) WHERE y.open){1,3} (b); for several edges, join the lengths with UNION");
  }

  static AbreastException writeInExpression(Position position) {
    return position.unsupported(
        "EXISTS, COUNT and COLLECT only read; a commit's statement may write inside CALL { }");
  }

  /** The refusal of a type after {@code IS ::} that is not one of the plain ones. */
  public static AbreastException typeTest(Position position) {
    return position.unsupported(
        "IS :: takes one plain type, such as INTEGER, FLOAT, STRING, BOOLEAN, DATE, ZONED DATETIME"
            + " or MAP; join several tests with OR");
  }

  /** That of any {@code IS ::} in the editions before the sixth. */
  public static AbreastException typeTestOfOldEdition(Position position) {
    return position.unsupported(
        "type predicates are not supported; use a conversion such as toIntegerOrNull()");
  }

  /** Refuses a call of this function if it is Cypher that is left out. */
  public static void checkFunction(String name, Position position) {
    String refusal =
        switch (name.toLowerCase(Locale.ROOT)) {
          case "rand", "randomuuid" ->
              "a result may depend only on the query, its parameters and the revision; pass a"
                  + " random value as a parameter";

          case "valuetype" -> "use a conversion such as toIntegerOrNull()";
          default -> null;
        };
    if (refusal != null) {
      throw position.unsupported(name + "() is not supported: " + refusal);
    }
  }

  /** Refuses the query if the token at which parsing stopped belongs to Cypher that is left out. */
  static void checkStop(List<? extends Token> tokens, int stop) {
    checkCommand(tokens);
    for (int i = 2; i < tokens.size(); i++) {
      if (word(tokens, i - 2).equals("}")
          && word(tokens, i - 1).equals("IN")
          && word(tokens, i).equals("TRANSACTIONS")) {
        throw Position.of(tokens.get(i))
            .unsupported("IN TRANSACTIONS takes many commits; run it with `abreast update`");
      }
    }
    Position position = Position.of(tokens.get(stop));
    String word = word(tokens, stop);
    String before = word(tokens, stop - 1);
    String after = word(tokens, stop + 1);
    String refusal =
        switch (word) {
          case "CREATE", "MERGE", "SET", "REMOVE", "DELETE", "DETACH" -> word + ONLY_READS;
          case "FOREACH" ->
              tokens.get(stop).getType() == CypherParser.FOREACH
                  ? word + ONLY_READS
                  : "FOREACH is not supported; use UNWIND, in a commit's \"cypher\" change";
          case "INSERT", "DROP" ->
              word + " is not supported: queries only read; write with a commit";
          case "LOAD" -> "LOAD CSV is not supported; use `abreast import`";
          case "EXPLAIN", "PROFILE" -> word + " is not supported; use `abreast explain`";
          case "USING" ->
              "USING is not supported; leave it out, as indexes are chosen by the planner";
          case "USE", "SHOW" -> word + " is not supported: a cluster has one graph and no catalog";

          default -> null;
        };
    if (refusal != null) {
      throw position.unsupported(refusal);
    }
    if (before.equals("SHORTEST") || before.equals("CHEAPEST")) {
      throw position.bad("write ANY %s, or %s with a number of paths".formatted(before, before));
    }
    if (before.equals("CALL") && tokens.get(stop).getType() == CypherParser.IDENTIFIER) {
      throw position.unsupported(
          "procedures are not supported; CALL takes a subquery in { }, and search() finds text");
    }
    if (((before.equals("IS") || before.equals("NOT"))
            && (word.equals(":") || word.equals("TYPED")))
        || (before.startsWith(Syntax.TYPE_MARK) && word.equals("|"))) {
      throw typeTest(position);
    }
    checkNewerSyntax(position, word(tokens, stop - 2), before, word, after);
    if (word.equals("(") && (before.equals("(") || (before.equals(")") && after.equals("(")))) {
      throw quantifiedPattern(position);
    }
    if (word.equals("(") && word(tokens, stop - 2).equals(".")) {
      int first = stop - 1;
      while (word(tokens, first - 1).equals(".") && first >= 2) {
        first -= 2;
      }
      Position start = Position.of(tokens.get(first));
      checkFunction(tokens.get(first).getText(), start);
      throw start.unsupported(
          "functions in a namespace, such as APOC's, are not supported; use the built-in ones");
    }
  }

  private static void checkCommand(List<? extends Token> tokens) {
    if (!Set.of("CREATE", "DROP", "SHOW").contains(word(tokens, 0))) {
      return;
    }
    // A kind may come first, as in CREATE TEXT INDEX.
    boolean mayHaveKind = tokens.get(1).getType() == CypherParser.IDENTIFIER;
    for (int noun = 1; noun <= (mayHaveKind ? 2 : 1) && !word(tokens, 2).equals("="); noun++) {
      String refusal =
          switch (word(tokens, noun)) {
            case "INDEX", "INDEXES" ->
                "indexes build themselves when a query or a constraint needs one; leave this statement out";
            case "CONSTRAINT", "CONSTRAINTS" ->
                word(tokens, 0).equals("SHOW")
                    ? "send SHOW CONSTRAINTS as a query that starts with just those words"
                    : "a constraint is created or dropped by a commit of its own; see `abreast commit --cypher`";
            default -> null;
          };
      if (refusal != null) {
        throw Position.of(tokens.getFirst()).unsupported(refusal);
      }
    }
  }

  private static void checkNewerSyntax(
      Position position, String earlier, String before, String word, String after) {
    if (before.equals("WHEN") && COMPARISONS.contains(word)) {
      throw position.unsupported(
          "a comparison after WHEN needs both its sides; write CASE WHEN x > 3 THEN");
    }
    if (word.equals("%") && Set.of(":", "|", "&", "!").contains(before)) {
      throw position.unsupported(
          "the label % is not supported; leave it out, as everything has a label or a type");
    }
    if (word.equals("IS") && (OPENERS.contains(before) || OPENERS.contains(earlier))) {
      throw position.unsupported("IS is not supported in a pattern; use a colon, as in (t:Truck)");
    }
    if (word.equals("(") && (before.equals("ANY") || before.equals("ALL"))) {
      throw position.unsupported(
          before + " is supported before a pattern only with SHORTEST or CHEAPEST after it");
    }
    if (word.equals("ORDER") && after.equals("BY")) {
      throw position.unsupported(
          "ORDER BY is supported only right after the items of WITH or RETURN; put WITH * before it");
    }
  }

  private static String word(List<? extends Token> tokens, int index) {
    return index < 0 || index >= tokens.size()
        ? ""
        : tokens.get(index).getText().toUpperCase(Locale.ROOT);
  }
}
