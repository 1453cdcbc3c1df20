package dev.abreast.bench.workload;

import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.bench.workload.Workload.Tag;
import dev.abreast.model.AbreastException;
import dev.abreast.protocol.RequestJson;
import java.util.Map;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * A line of a workload file, with its tag taken out.
 *
 * @param tag empty if it has none
 */
public record TaggedLine(String tag, ObjectNode body) {
  /** Parses the line that {@code lines} returned last. */
  public static TaggedLine parse(byte[] line, Lines lines) {
    try {
      ObjectNode body = JsonMapper.shared().readValue(line, ObjectNode.class);
      JsonNode tag = body.remove("tag");
      return new TaggedLine(tag == null ? "" : tag.asString(""), body);
    } catch (JacksonException e) {
      throw lines.fault(e.getOriginalMessage());
    }
  }

  /** Parses a line of groups. A tag that has no meaning here is ignored. */
  public static Group parseGroup(byte[] line, Lines lines) {
    TaggedLine parsed = parse(line, lines);
    JsonNode claims = parsed.body.remove("claims");
    if (claims != null && !claims.isObject()) {
      throw lines.fault("claims: must be an object");
    }
    byte[] json = parsed.json();
    try {
      return new Group(
          RequestJson.decodeQuery(json, 0, json.length, null).members(),
          switch (parsed.tag) {
            case "slow" -> Tag.SLOW;
            case "expensive" -> Tag.EXPENSIVE;
            default -> Tag.PLAIN;
          },
          claims == null
              ? Map.of()
              : JsonMapper.shared()
                  .readerFor(Map.class)
                  .with(DeserializationFeature.USE_LONG_FOR_INTS)
                  .readValue(claims));
    } catch (AbreastException e) {
      throw lines.fault(e.failure().message());
    }
  }

  public byte[] json() {
    return JsonMapper.shared().writeValueAsBytes(body);
  }
}
