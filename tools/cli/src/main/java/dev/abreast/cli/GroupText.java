package dev.abreast.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.client.GroupState;
import dev.abreast.model.CompoundType;
import dev.abreast.model.Failure;
import dev.abreast.model.Rows;
import dev.abreast.protocol.Protocol;
import dev.abreast.protocol.Response;
import dev.abreast.protocol.ResponseJson;
import dev.abreast.protocol.ValueJson;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** A group at one revision, as text for people or for scripts. */
final class GroupText {
  private GroupText() {}

  static String tables(GroupState state) {
    StringBuilder text = new StringBuilder("revision " + state.revision());
    if (state.revision() > 0) {
      text.append(" at ").append(Instant.ofEpochMilli(state.timeMillis()));
    }
    String stale = state.staleReason();
    text.append(stale == null ? "\n" : ", STALE: " + Table.plain(stale) + "\n");
    state
        .members()
        .forEach((name, member) -> {
          text.append('\n').append(Table.plain(name)).append(": ");
          switch (member) {
            case Rows rows -> text.append(table(rows));
            case Failure failure ->
                text.append(failure.code().wireName())
                    .append(": ")
                    .append(Table.plain(failure.message()))
                    .append('\n');
          }
        });
    return text.toString();
  }

  static String table(Rows result) {
    Table table = new Table(result.columns());
    result.rows().forEach(row -> table.add(row.stream().map(GroupText::cell).toArray()));
    return result.rows().size() + (result.rows().size() == 1 ? " row\n" : " rows\n") + table;
  }

  /** The same object as {@code POST /v1/query} returns. */
  static byte[] json(GroupState state) {
    var result =
        new Response.Result(Protocol.NO_ID, state.revision(), state.timeMillis(), state.members());
    return ResponseJson.encodeBody(result);
  }

  static String cell(@Nullable Object value) {
    return value instanceof String
            || value instanceof Number
            || (value != null && CompoundType.of(value) != null)
        ? value.toString()
        : new String(ValueJson.encode(value), UTF_8);
  }
}
