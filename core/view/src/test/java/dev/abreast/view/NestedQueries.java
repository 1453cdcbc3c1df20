package dev.abreast.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes a query's text the first half of another query, or a subquery of one. */
record NestedQueries(Grammar grammar, Random random) {
  private static final Pattern VERTEX = Pattern.compile("(?<!\\w)\\(([a-z]\\w*)([:)]| WHERE| \\{)");
  private static final Pattern RETURN =
      Pattern.compile("(.*)RETURN +(DISTINCT +|)(.*?)( (ORDER BY|SKIP|LIMIT) .*|)");
  private static final Pattern ITEM = Pattern.compile("[^,]+");
  private static final Pattern ALIAS = Pattern.compile(" AS (\\w+) *$");

  /** The names that seem to be those of a text's vertices. */
  static List<String> verticesIn(String text) {
    return VERTEX.matcher(text).results().map(found -> found.group(1)).toList();
  }

  /** A form of the section {@code around}, with the query's parts in place of its placeholders. */
  String around(String query) {
    String outline = withoutBrackets(query);
    Matcher end = RETURN.matcher(outline);
    if (!end.matches() || outline.contains("UNION")) {
      return query;
    }
    List<String> items = new ArrayList<>();
    List<String> columns = new ArrayList<>();
    for (Matcher item = ITEM.matcher(outline).region(end.start(3), end.end(3)); item.find(); ) {
      String text = query.substring(item.start(), item.end());
      Matcher alias = ALIAS.matcher(text);
      boolean isNamed = alias.find();
      columns.add(isNamed ? alias.group(1) : "column" + columns.size());
      items.add(isNamed ? text : text + " AS " + columns.getLast());
    }
    String head = query.substring(0, end.end(1));
    String projection = end.group(2) + String.join(", ", items) + query.substring(end.start(4));
    List<String> vertices = new ArrayList<>(verticesIn(query).stream().limit(3).toList());
    vertices.add("hub");
    return grammar
        .drawFor("around", Grammar.pick(vertices, random), random)
        .replace("COLUMNS", String.join(", ", columns))
        .replace("SOME", Grammar.pick(columns, random))
        .replace("LAST", columns.getLast())
        .replace("HALF", head + "WITH " + projection)
        .replace("WHOLE", head + "RETURN " + projection);
  }

  /** A text of the same length, with all that is in brackets blanked out. */
  private static String withoutBrackets(String text) {
    var outline = new StringBuilder();
    int depth = 0;
    for (int i = 0; i < text.length(); i++) {
      char each = text.charAt(i);
      depth += "([{".indexOf(each) >= 0 ? 1 : 0;
      outline.append(depth > 0 ? '_' : each);
      depth -= ")]}".indexOf(each) >= 0 ? 1 : 0;
    }
    return outline.toString();
  }
}
