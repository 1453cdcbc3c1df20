package dev.abreast.server.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.Definition;
import dev.abreast.protocol.DefinitionJson;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Reads JSON that is written with single quotes. */
final class Texts {
  private Texts() {}

  static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  static Map<String, Definition> definitions(String... entries) {
    byte[] json = json("{" + String.join(",", entries) + "}");
    Map<String, Definition> all = new TreeMap<>();
    DefinitionJson.decode(json, 0, json.length)
        .forEach((name, definition) -> all.put(name, Objects.requireNonNull(definition)));
    return all;
  }

  static String query(String name, String text) {
    return "'%s':{'query':'%s'}".formatted(name, text);
  }

  static String write(String name, String statement) {
    return "'%s':{'console':true,'do':[{'cypher':'%s'}]}".formatted(name, statement);
  }

  static UpgradeFile file(String... entries) {
    return UpgradeFile.decode(
        json("{'version':1,'definitions':{" + String.join(",", entries) + "}}"));
  }
}
