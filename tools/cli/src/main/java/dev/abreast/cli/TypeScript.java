package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import dev.abreast.cypher.Cypher;
import dev.abreast.cypher.Query;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Change;
import dev.abreast.model.DeclaredType;
import dev.abreast.model.Definition;
import dev.abreast.model.Guard;
import dev.abreast.model.Member;
import dev.abreast.protocol.ValueJson;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Declares named queries and writes to the JavaScript client's types, in its names.ts. */
final class TypeScript {
  private static final String VALUE = "import(\"abreast\").Value";

  /** The parameters that a client gives a long list's query by itself. */
  private static final List<String> PAGING = List.of("after", "until", "limit");

  private TypeScript() {}

  static String of(Map<String, Definition> definitions) {
    var queries = new StringBuilder();
    var writes = new StringBuilder();
    new TreeMap<>(definitions)
        .forEach((name, definition) -> {
          try {
            switch (definition) {
              case Definition.Query query -> queries.append(entry(name, fieldsOf(query)));
              case Definition.Write write -> writes.append(entry(name, fieldsOf(write)));
              case Definition.Policy _ -> {}
            }
          } catch (AbreastException faulty) {
            throw new AbreastException(
                faulty.code(), quoted(name) + ": " + faulty.failure().message());
          }
        });
    return """
    // Written by `abreast define --types`. Write it again when the definitions change.
    type Value = %s;

    declare global {
      interface AbreastQueries {
    %s  }
      interface AbreastWrites {
    %s  }
    }

    export {};
    """
        .formatted(VALUE, queries, writes);
  }

  private static String entry(String name, List<String> fields) {
    return fields.stream()
        .map(field -> "      " + field + ";\n")
        .collect(joining("", "    " + quoted(name) + ": {\n", "    };\n"));
  }

  private static List<String> fieldsOf(Definition.Query definition) {
    Query query = Cypher.parse(definition.member().query());
    List<String> open = openParameters(query, definition.member());
    List<String> optional = open.containsAll(PAGING) ? PAGING : List.of();
    return List.of("params: " + params(definition, open, optional), "row: " + row(query));
  }

  private static List<String> fieldsOf(Definition.Write definition) {
    List<String> open = new ArrayList<>();
    List<String> results = new ArrayList<>();
    for (Guard guard : definition.commit().guards()) {
      if (guard instanceof Guard.ByQuery byQuery) {
        open.addAll(openParameters(Cypher.parse(byQuery.query().query()), byQuery.query()));
      }
    }
    for (Change change : definition.commit().changes()) {
      if (change instanceof Change.Cypher(Member statement)) {
        Query reads = Cypher.parseWriting(statement.query()).reads();
        open.addAll(openParameters(reads, statement));
        results.add(row(reads));
      }
    }
    return List.of(
        "params: " + params(definition, open, List.of()),
        "results: [" + String.join(", ", results) + "]");
  }

  /** Those that neither the definition nor the token gives. */
  private static List<String> openParameters(Query query, Member member) {
    return query.parameterNames().stream()
        .filter(name -> !Query.isClaim(name) && !member.params().containsKey(name))
        .toList();
  }

  private static String params(Definition definition, List<String> open, List<String> optional) {
    Map<String, String> fields = new TreeMap<>();
    open.forEach(name -> fields.put(name, "Value"));
    definition.types().forEach((name, type) -> fields.put(name, typeOf(type)));
    if (fields.isEmpty()) {
      // TypeScript lets any object pass for a type with no fields.
      return "{ \"\"?: never }";
    }
    return fields.entrySet().stream()
        .map(it ->
            quoted(it.getKey()) + (optional.contains(it.getKey()) ? "?: " : ": ") + it.getValue())
        .collect(joining("; ", "{ ", " }"));
  }

  private static String row(Query query) {
    return query.columns().stream()
        .map(column -> quoted(column) + ": Value")
        .collect(joining("; ", "{ ", " }"));
  }

  private static String typeOf(DeclaredType type) {
    return Stream.concat(
            type.kinds().stream().map(TypeScript::typeOf),
            type.lists().stream().map(element -> "readonly (" + typeOf(element) + ")[]"))
        .collect(joining(" | "));
  }

  /** The client sends a {@code number} as a double, so an integer takes a {@code bigint}. */
  private static String typeOf(DeclaredType.Kind kind) {
    return switch (kind) {
      case BOOLEAN -> "boolean";
      case STRING -> "string";
      case INTEGER -> "bigint";
      case FLOAT -> "number";
      case DATE -> "{ $date: string }";
      case LOCAL_TIME -> "{ $localtime: string }";
      case ZONED_TIME -> "{ $time: string }";
      case LOCAL_DATETIME -> "{ $localdatetime: string }";
      case ZONED_DATETIME -> "Date | { $datetime: string }";
      case DURATION -> "{ $duration: string }";
      case POINT -> "Extract<Value, { $point: object }>";
      case MAP -> "{ readonly [key: string]: Value }";
      case NULL -> "null";
    };
  }

  private static String quoted(String name) {
    return new String(ValueJson.encode(name), UTF_8);
  }
}
