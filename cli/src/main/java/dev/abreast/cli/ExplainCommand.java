package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.model.Member;
import java.io.IOException;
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

  @Option(names = "--json", description = "Print JSON.")
  private boolean json;

  @Mixin private Connection connection;

  @Override
  public Integer call() throws IOException {
    Map<String, Member> group = members.read();
    try (Client client = connection.client()) {
      Map<String, @Nullable Object> plans = client.explain(group).join();
      if (json) {
        System.out.println(GroupText.cell(plans));
      } else {
        print(plans, "");
      }
      return Exit.OK;
    }
  }

  private static void print(@Nullable Object part, String indent) {
    switch (part) {
      case Map<?, ?> fields ->
          fields.forEach((name, value) -> {
            boolean brief = value instanceof Number || value instanceof Boolean;
            System.out.println(indent + Table.plain(name + ":" + (brief ? " " + value : "")));
            if (!brief) {
              print(value, indent + "  ");
            }
          });
      case List<?> items when items.isEmpty() -> System.out.println(indent + "nothing");
      case List<?> items -> items.forEach(item -> print(item, indent));
      case null, default ->
          GroupText.cell(part)
              .lines()
              .forEach(line -> System.out.println(indent + Table.plain(line)));
    }
  }
}
