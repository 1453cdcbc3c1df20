package dev.abreast.cli;

import dev.abreast.client.Client;
import dev.abreast.client.GroupState;
import dev.abreast.model.Freshness;
import java.io.IOException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "query",
    description = "Reads a group of queries once, all at one revision.",
    footer = {
      "  abreast query 'MATCH (t:Truck) RETURN count(t) AS trucks'",
      "  abreast query -p id=17 'truck=MATCH (t:Truck {id: $id}) RETURN t' \\",
      "    'loads=MATCH (l)-[:ON]->(:Truck {id: $id}) RETURN l.id'"
    })
final class QueryCommand implements Callable<Integer> {
  @Mixin private Members members;

  @Option(
      names = "--min",
      paramLabel = "REVISION",
      description = "Read at this revision or later; 0 takes what the node has.")
  private @Nullable Long min;

  @Option(names = "--at", paramLabel = "REVISION", description = "Read at exactly this revision.")
  private @Nullable Long at;

  @Mixin private Format format;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException {
    if (min != null && at != null) {
      throw new IllegalArgumentException("give --min or --at, not both");
    }
    Members.Asked asked = members.read();
    Freshness freshness =
        at != null
            ? new Freshness.Exactly(at)
            : min != null ? new Freshness.AtLeast(min) : asked.freshness();
    try (Client client = connection.client(asked.cluster())) {
      Notices notices = new Notices(connection, asked.members(), freshness);
      GroupState state = client.query(asked.members(), freshness).join();
      format.print(() -> GroupText.json(state), () -> GroupText.tables(state));
      notices.print();
      return Exit.codeFor(state);
    }
  }
}
