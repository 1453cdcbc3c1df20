package dev.abreast.server.warm;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import java.util.function.UnaryOperator;

/** A write of a warm-up, in the forms that requests give it. */
final class CypherWrite {
  /** The kind is {@code some}, {@code none} or {@code cypher}. */
  private record Query(String kind, String text) {}

  private final String name;
  private final String whole;
  private final List<Query> queries = new ArrayList<>();

  /** Each line has a kind and a text. The last is the statement. */
  CypherWrite(String name, String lines) {
    this.name = name;
    whole = lines;
    lines
        .lines()
        .map(line -> line.split(" ", 2))
        .forEach(words -> queries.add(new Query(words[0], words[1])));
  }

  /** Its entry in a file of definitions. */
  String definition() {
    return "\"" + name + "\":{" + fields(_ -> "") + "}";
  }

  /** The fields of a commit that sends its texts. The map has each parameter's JSON. */
  String asText(Map<String, String> values) {
    return fields(text -> "," + params(text, values));
  }

  /** Those of one that calls it by name. */
  String asCall(Map<String, String> values) {
    return "\"name\":\"" + name + "\"," + params(whole, values);
  }

  private String fields(UnaryOperator<String> afterText) {
    List<String> objects =
        queries.stream()
            .map(each ->
                "{\"" + each.kind + "\":\"" + each.text + "\"" + afterText.apply(each.text) + "}")
            .toList();
    String guards = String.join(",", objects.subList(0, objects.size() - 1));
    return "\"if\":[" + guards + "],\"do\":[" + objects.getLast() + "]";
  }

  private static String params(String text, Map<String, String> values) {
    StringJoiner used = new StringJoiner(",", "\"params\":{", "}");
    values.forEach((parameter, value) -> {
      if (text.contains("$" + parameter)) {
        used.add("\"" + parameter + "\":" + value);
      }
    });
    return used.toString();
  }
}
