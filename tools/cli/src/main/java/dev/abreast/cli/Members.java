package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.model.AbreastException;
import dev.abreast.model.Freshness;
import dev.abreast.model.Member;
import dev.abreast.protocol.Request;
import dev.abreast.protocol.RequestJson;
import dev.abreast.protocol.ValueJson;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The arguments that name a group's members. */
final class Members {
  private static final Pattern NAMED = Pattern.compile("([\\p{L}\\p{N}_-]+)=(.*)", Pattern.DOTALL);

  @Parameters(
      paramLabel = "[NAME=]QUERY",
      description = "A member of the group: Cypher, or @ and the name of a defined query.")
  private List<String> queries = new ArrayList<>();

  @Option(
      names = {"-p", "--param"},
      paramLabel = "NAME=VALUE",
      description = "A parameter: JSON such as 17 or '\"17\"', or else plain text.")
  private List<Assignment> params = new ArrayList<>();

  @Option(
      names = "--file",
      paramLabel = "FILE",
      description = "A body for /v1/query: {\"members\":{NAME:{\"query\",\"params\"}}}.")
  private @Nullable Path file;

  /** A group, and what its file says of the revision and the cluster. */
  record Asked(Map<String, Member> members, Freshness freshness, @Nullable String cluster) {}

  Asked read() throws IOException {
    if (file == null) {
      return new Asked(withArguments(Map.of()), new Freshness.Latest(), null);
    }
    byte[] json = Files.readAllBytes(file);
    String cluster = Json.clusterNamedIn(json);
    Request.Query query = RequestJson.decodeQuery(json, 0, json.length, cluster);
    if (query.as() != null || query.page() != null) {
      throw new IllegalArgumentException(
          "--file takes no \"as\" or \"page\"; send this body to POST /v1/query");
    }
    return new Asked(withArguments(query.members()), query.freshness(), cluster);
  }

  private Map<String, Member> withArguments(Map<String, Member> fromFile) {
    Map<String, Member> members = new LinkedHashMap<>(fromFile);
    for (String query : queries) {
      Matcher named = NAMED.matcher(query);
      boolean hasName = named.matches();
      String text = hasName ? named.group(2) : query;
      String name =
          hasName
              ? named.group(1)
              : queries.size() == 1 ? "result" : "result" + (members.size() + 1);
      if (members.put(
              name, text.startsWith("@") ? Member.named(text.substring(1)) : new Member(text))
          != null) {
        throw new IllegalArgumentException("two members are named " + name);
      }
    }
    if (members.isEmpty()) {
      throw new IllegalArgumentException(
          "give a query, such as 'MATCH (n) RETURN count(n)', or --file");
    }
    members.replaceAll((_, member) -> withParams(member));
    return members;
  }

  private Member withParams(Member member) {
    Map<String, @Nullable Object> values = new LinkedHashMap<>(member.params());
    params.forEach(each -> values.put(each.name(), value(each.text())));
    return member.withParams(values);
  }

  /** The value of a {@code --param}. */
  static @Nullable Object value(String text) {
    try {
      return ValueJson.decode(text.getBytes(UTF_8));
    } catch (AbreastException notJson) {
      if (text.matches("(?s)\\s*[\\[{\"].*")) {
        throw notJson;
      }
      return text;
    }
  }
}
