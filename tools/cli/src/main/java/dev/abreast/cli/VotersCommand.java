package dev.abreast.cli;

import static java.util.stream.Collectors.joining;

import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.replication.peer.Address;
import dev.abreast.server.Status;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

@Command(
    name = "voters",
    description = {
      "Adds or removes a voter while the cluster runs.",
      "Start a new voter first, on an empty folder, with itself and the present voters as its --voters.",
      "A cluster keeps at least two voters, and at most twice the fewest that it has had. For an only voter, see 'abreast grow'."
    },
    footer = {"  abreast voters add d.internal:7400", "  abreast voters remove a.internal:7400"})
final class VotersCommand implements Callable<Integer> {
  enum Action {
    ADD,
    REMOVE
  }

  @Parameters(index = "0", paramLabel = "add|remove")
  private Action action;

  @Parameters(
      index = "1",
      paramLabel = "HOST:PORT",
      description = "The voter's advertised address.")
  private Address voter;

  @Mixin private ConnectionOptions connection;

  @Override
  public Integer call() throws IOException, InterruptedException {
    byte[] request = Json.MAPPER.writeValueAsBytes(Map.of("address", voter.toString()));
    ConnectionOptions.Answer asked = connection.ask("/v1/status");
    Status status = Status.JSON.readValue(asked.body(), Status.class);
    if (status.summary().voters().stream().noneMatch(node -> node.role().equals("leader"))) {
      throw new AbreastException(ErrorCode.UNAVAILABLE, "the node knows of no leader; try again");
    }
    List<String> present = status.voters();
    if (action == Action.REMOVE && !present.contains(voter.toString())) {
      throw new IllegalArgumentException(
          "%s is not a voter, so nothing was removed. Name one exactly as here: %s"
              .formatted(voter, String.join(",", present)));
    }
    // This node passes it on. The leader's own URL may be a balancer's, and lead to another
    // cluster.
    byte[] answer =
        connection.post(
            asked.url(), "/v1/voters/" + action.name().toLowerCase(Locale.ROOT), request);
    String voters =
        Json.MAPPER
            .readTree(answer)
            .path("voters")
            .valueStream()
            .map(JsonNode::asString)
            .collect(joining(","));
    System.out.println("Done. Start nodes from now on with: --voters " + voters);
    return Exit.OK;
  }
}
