package dev.abreast.cli;

import static java.util.Objects.requireNonNullElse;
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
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

@Command(
    name = "voters",
    description = {
      "Adds or removes a voter while the cluster runs, or writes voters off while it waits for them.",
      "Start a new voter first, on an empty folder, with itself and the present voters as its --voters.",
      "Remove a voter that a standby has replaced too, once it is stopped for good or has been ready as a replica.",
      "A cluster keeps at least two voters, and at most twice the fewest that it has had. For an only voter, see 'abreast grow'.",
      "Write off only voters that are stopped, and give the --url of one that is up. Each counts as a lost disk, so make sure that no other voter is on an old copy of its folder."
    },
    footer = {
      "  abreast voters add d.internal:7400",
      "  abreast voters remove a.internal:7400",
      "  abreast voters write-off c.internal:7400 --url https://a.internal:7400"
    })
final class VotersCommand implements Callable<Integer> {
  private static final long RETRY_MILLIS = 500;

  @Parameters(index = "0", paramLabel = "add|remove|write-off")
  private String action;

  @Parameters(
      index = "1..*",
      arity = "1..*",
      paramLabel = "HOST:PORT",
      description = "The voter's advertised address. Several may be written off at once.")
  private List<Address> named;

  @Mixin private ConnectionOptions connection;

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException, InterruptedException {
    String verb = action.toLowerCase(Locale.ROOT);
    if (verb.equals("write-off")) {
      writeOff();
    } else if (List.of("add", "remove").contains(verb) && named.size() == 1) {
      change(verb, named.getFirst());
    } else {
      throw new ParameterException(
          spec.commandLine(), "Give add or remove with one address, or write-off with one or more");
    }
    return Exit.OK;
  }

  /** The voters may still be starting, and a write-off is safe to repeat. */
  private void writeOff() throws IOException, InterruptedException {
    List<String> addresses = named.stream().map(Address::toString).toList();
    byte[] request = Json.MAPPER.writeValueAsBytes(Map.of("addresses", addresses));
    long deadlineNanos = System.nanoTime() + connection.timeout().toNanos();
    while (true) {
      try {
        connection.post(connection.ask("/v1/status").url(), "/v1/voters/write-off", request);
        break;
      } catch (AbreastException e) {
        if (e.code() != ErrorCode.UNAVAILABLE || System.nanoTime() - deadlineNanos > 0) {
          throw e;
        }
        Thread.sleep(RETRY_MILLIS);
      }
    }
    System.out.printf(
        "Done. The other voters go on without %s. Bring back or replace what you wrote off, or they will wait again after the next power loss.%n",
        String.join(" and ", addresses));
  }

  private void change(String verb, Address voter) throws IOException, InterruptedException {
    byte[] request = Json.MAPPER.writeValueAsBytes(Map.of("address", voter.toString()));
    ConnectionOptions.Answer asked = connection.ask("/v1/status");
    Status status = Status.JSON.readValue(asked.body(), Status.class);
    if (status.summary().voters().stream().noneMatch(node -> node.role().equals("leader"))) {
      throw new AbreastException(ErrorCode.UNAVAILABLE, "the node knows of no leader; try again");
    }
    List<String> present = status.voters();
    List<String> replaced = requireNonNullElse(status.replacedVoters(), List.of());
    if (verb.equals("remove")
        && !present.contains(voter.toString())
        && !replaced.contains(voter.toString())) {
      throw new IllegalArgumentException(
          "%s is not a voter, so nothing was removed. Name one exactly as here: %s%s"
              .formatted(
                  voter,
                  String.join(",", present),
                  status.role().equals("replica")
                      ? ". To remove one that a standby has replaced, give the --url of a voter"
                      : ""));
    }
    // This node passes it on. The leader's own URL may be a balancer's, and lead to another
    // cluster.
    byte[] answer = connection.post(asked.url(), "/v1/voters/" + verb, request);
    String voters =
        Json.MAPPER
            .readTree(answer)
            .path("voters")
            .valueStream()
            .map(JsonNode::asString)
            .collect(joining(","));
    System.out.println("Done. Start nodes from now on with: --voters " + voters);
  }
}
