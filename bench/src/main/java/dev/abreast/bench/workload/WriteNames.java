package dev.abreast.bench.workload;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Limits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Turns commits that are written in Cypher into calls of named writes, with one name for each
 * distinct list of guards and statements. A commit with plain changes has its guards' queries
 * named.
 */
final class WriteNames {
  /** Named queries need the rest. The first texts to come are mostly the common ones. */
  private static final int MOST_BYTES = Limits.DEFINITION_BYTES / 4;

  private static final int BYTES_BESIDE_A_DEFINITION = 50;
  private static final List<String> QUERY_GUARDS = List.of("some", "none");

  private final ObjectNode definitions;
  private final Map<JsonNode, String> names = new HashMap<>();
  private long bytes;

  /** Adds to these definitions. */
  WriteNames(ObjectNode definitions) {
    this.definitions = definitions;
  }

  /** Rewrites a commit in place. What can't be named stays as it is. */
  void rewrite(ObjectNode commit) {
    if (!becomesCall(commit)) {
      commit.path("if").forEach(this::nameQuery);
    }
  }

  private boolean becomesCall(ObjectNode commit) {
    ObjectNode write = commit.objectNode();
    ObjectNode params = commit.objectNode();
    if (commit.path("do").isEmpty()
        || !split(commit.path("if"), QUERY_GUARDS, write.putArray("if"), params)
        || !split(commit.path("do"), List.of("cypher"), write.putArray("do"), params)) {
      return false;
    }
    String name = nameOf(write);
    if (name != null) {
      commit.remove(List.of("if", "do")).put("name", name).set("params", params);
    }
    return name != null;
  }

  /** Fails if a part is of another kind, or if two give one parameter different values. */
  private static boolean split(
      JsonNode parts, List<String> kinds, ArrayNode texts, ObjectNode params) {
    for (JsonNode part : parts) {
      String kind = kindOf(part, kinds);
      if (kind == null) {
        return false;
      }
      texts.addObject().set(kind, part.get(kind));
      for (var given : part.path("params").properties()) {
        JsonNode earlier = params.replace(given.getKey(), given.getValue());
        if (earlier != null && !earlier.equals(given.getValue())) {
          return false;
        }
      }
    }
    return true;
  }

  private void nameQuery(JsonNode guard) {
    String kind = kindOf(guard, QUERY_GUARDS);
    if (kind != null && guard instanceof ObjectNode object) {
      String name = nameOf(object.objectNode().put("console", false).set("query", guard.get(kind)));
      if (name != null) {
        object.putObject(kind).put("name", name);
      }
    }
  }

  /** The field that holds a part's text, if it has nothing else but parameters. */
  private static @Nullable String kindOf(JsonNode part, List<String> kinds) {
    for (String kind : kinds) {
      if (part.path(kind).isString() && part.size() == (part.has("params") ? 2 : 1)) {
        return kind;
      }
    }
    return null;
  }

  private @Nullable String nameOf(JsonNode definition) {
    String name = names.get(definition);
    if (name == null && bytes < MOST_BYTES) {
      byte[] json = definition.toString().getBytes(UTF_8);
      bytes += json.length + BYTES_BESIDE_A_DEFINITION;
      name = "write-" + UUID.nameUUIDFromBytes(json).toString().substring(0, 13);
      names.put(definition, name);
      definitions.set(name, definition);
    }
    return name;
  }
}
