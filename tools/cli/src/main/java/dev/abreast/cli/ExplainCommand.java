package dev.abreast.cli;

import static java.util.stream.Collectors.joining;

import dev.abreast.client.Client;
import dev.abreast.live.terms.Caller;
import dev.abreast.model.Freshness;
import dev.abreast.protocol.ValueJson;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "explain",
    description = "Shows each query's plan, what it watches and what it shares.",
    footer =
        "  abreast explain -p me=7 'MATCH (l:Load)<-[:OWNS]-(:Dispatcher {id: $me}) RETURN l.eta'")
final class ExplainCommand implements Callable<Integer> {
  @Mixin private Members members;

  @Option(
      names = "--as",
      paramLabel = "CLAIM=VALUE",
      description =
          "Show the plan under the policies, for a console with this claim, such as sub=ann. Repeat it for more.")
  private List<Assignment> claims = new ArrayList<>();

  @Mixin private Format format;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    Members.Asked asked = members.read();
    try (Client client = connection.client(asked.cluster())) {
      Notices notices = new Notices(connection, asked.members(), new Freshness.AtLeast(0));
      Map<String, @Nullable Object> plans =
          client.explain(asked.members(), consolesClaims()).join();
      format.print(() -> ValueJson.encode(plans), () -> outline(plans));
      notices.print();
      return Exit.OK;
    }
  }

  /** A console needs a claim to send text, which the user may take for granted here. */
  private @Nullable Map<String, @Nullable Object> consolesClaims() {
    Map<String, @Nullable Object> values = new HashMap<>(Map.of(Caller.OWN_QUERIES, true));
    claims.forEach(each -> values.put(each.name(), Members.value(each.text())));
    return claims.isEmpty() ? null : values;
  }

  private static String outline(@Nullable Object part) {
    return switch (part) {
      case Map<?, ?> fields ->
          fields.entrySet().stream()
              .map(field -> outline(field.getKey(), field.getValue()))
              .collect(joining());
      case List<?> items when items.isEmpty() -> "nothing\n";
      case List<?> items -> items.stream().map(ExplainCommand::outline).collect(joining());
      case null, default ->
          GroupText.cell(part).lines().map(line -> Table.plain(line) + "\n").collect(joining());
    };
  }

  private static String outline(Object name, @Nullable Object value) {
    boolean brief = value instanceof Number || value instanceof Boolean;
    return Table.plain(name + ":") + (brief ? " " + value + "\n" : "\n" + outline(value).indent(2));
  }
}
