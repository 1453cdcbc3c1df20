package dev.abreast.server.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.abreast.graph.Definitions;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Definition;
import dev.abreast.model.Definition.Policy;
import dev.abreast.model.ErrorCode;
import dev.abreast.protocol.DefinitionJson;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.core.util.DefaultIndenter;
import tools.jackson.core.util.DefaultPrettyPrinter;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * The changes that an admin has approved for the definitions of an earlier release. Each is bound
 * to what was reviewed, and lapses if the cluster has something else. Any thread may use it.
 */
public final class UpgradeFile {
  /** Room for all the definitions that a cluster may have, with their layout and notes. */
  public static final int MOST_BYTES = 32 << 20;

  private static final int VERSION = 1;
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .build();

  /** The file, as it is written. */
  record Document(@Nullable Integer version, @Nullable Map<String, @Nullable Item> definitions) {}

  /**
   * One name in the file.
   *
   * @param note for the admin alone
   * @param stored the definition that was reviewed, or null for a new one
   * @param set the fields to give it, or null to leave it as it is
   */
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Item(@Nullable List<String> note, @Nullable ObjectNode stored, @Nullable ObjectNode set) {}

  private final Map<String, Definition> reviewed = new TreeMap<>();
  private final Map<String, Definition> upgraded = new TreeMap<>();

  private UpgradeFile() {}

  /**
   * Reads a file. It doesn't look into the Cypher.
   *
   * @throws AbreastException that names the fault
   */
  public static UpgradeFile decode(byte[] json) {
    if (json.length > MOST_BYTES) {
      throw new AbreastException(
          ErrorCode.TOO_LARGE, "an upgrade file has at most " + MOST_BYTES + " bytes");
    }
    var file = new UpgradeFile();
    itemsIn(json).forEach(file::add);
    return file;
  }

  private static Map<String, @Nullable Item> itemsIn(byte[] json) {
    try {
      JsonNode version = JSON.readTree(json).path("version");
      if (!version.isInt()) {
        throw bad("this is no upgrade file; 'abreast define --check --upgrade FILE' writes one");
      } else if (version.intValue() != VERSION) {
        throw bad("it has version %s, and this release reads %d".formatted(version, VERSION));
      }
      var items = JSON.readValue(json, Document.class).definitions();
      if (items == null) {
        throw bad("\"definitions\" is missing");
      }
      return items;
    } catch (JacksonException e) {
      var at = e.getLocation();
      throw bad(e.getOriginalMessage() + (at == null ? "" : " (line " + at.getLineNr() + ")"));
    }
  }

  private void add(String name, @Nullable Item item) {
    if (item == null) {
      throw bad("\"" + name + "\" is null, but an upgrade file removes no name");
    }
    ObjectNode fields = JSON.createObjectNode();
    if (item.stored != null) {
      reviewed.put(name, definitionOf(name, fields.setAll(item.stored)));
    }
    if (item.set != null) {
      Definition definition = definitionOf(name, fields.setAll(item.set));
      boolean isNew = item.stored == null;
      upgraded.put(name, isNew && definition instanceof Policy made ? made.restated() : definition);
    }
  }

  private static Definition definitionOf(String name, ObjectNode fields) {
    byte[] json = JSON.writeValueAsBytes(Map.of(name, fields));
    return Objects.requireNonNull(DefinitionJson.decode(json, 0, json.length).get(name));
  }

  static ObjectNode fieldsOf(Definition definition) {
    return (ObjectNode) JSON.readTree(DefinitionJson.encode(Map.of("it", definition))).get("it");
  }

  static byte[] encode(Map<String, Item> items) {
    var layout = new DefaultPrettyPrinter().withArrayIndenter(new DefaultIndenter());
    var document = new Document(VERSION, new LinkedHashMap<>(items));
    return (JSON.writer().with(layout).writeValueAsString(document) + "\n").getBytes(UTF_8);
  }

  private static AbreastException bad(String problem) {
    return new AbreastException(ErrorCode.BAD_REQUEST, problem);
  }

  /** All that it would store, if nothing has lapsed. */
  public Map<String, Definition> changes() {
    return new TreeMap<>(upgraded);
  }

  /** False for a file that was written for other definitions altogether. It then does nothing. */
  public boolean isFor(Map<String, Definition> stored) {
    return reviewed.isEmpty()
        || reviewed.keySet().stream().anyMatch(name -> isAsReviewed(name, stored));
  }

  private boolean isAsReviewed(String name, Map<String, Definition> stored) {
    return Objects.equals(reviewed.get(name), stored.get(name));
  }

  /** What to store in a cluster that has these definitions. */
  public Map<String, Definition> changesTo(Map<String, Definition> stored) {
    Map<String, Definition> changes = changes();
    changes.keySet().removeAll(lapsesIn(stored).keySet());
    return changes;
  }

  /** The same as it applies before it is stored. */
  public Map<String, Definition> overlayOn(Definitions stored) {
    return changesTo(stored.all());
  }

  /** By name, why a change does not apply to these definitions. */
  public SortedMap<String, String> lapsesIn(Map<String, Definition> stored) {
    boolean isForThese = isFor(stored);
    SortedMap<String, Policy> unreviewed = new TreeMap<>();
    stored.forEach((name, definition) -> {
      if (definition instanceof Policy policy && !isAsReviewed(name, stored)) {
        unreviewed.put(name, policy);
      }
    });
    SortedMap<String, String> lapses = new TreeMap<>();
    upgraded.forEach((name, definition) -> {
      if (!isAsReviewed(name, stored)) {
        lapses.put(name, "it has changed since the file was written");
      } else if (!isForThese) {
        lapses.put(name, "the file was written for other definitions");
      } else {
        unreviewed.forEach((other, policy) -> {
          if (overrides(definition, policy)) {
            lapses.putIfAbsent(
                name,
                "the policy \"" + other + "\" may apply to it, and the file lacks it as it is");
          }
        });
      }
    });
    return lapses;
  }

  private static boolean overrides(Definition definition, Policy stored) {
    return definition instanceof Policy policy
        ? policy.isOfEdges() == stored.isOfEdges() && policy.subject().equals(stored.subject())
        : definition.seesAll() && Reach.of(definition).mayBeLimitedBy(stored);
  }
}
