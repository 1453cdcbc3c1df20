package dev.abreast.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.abreast.graph.Graph;
import dev.abreast.model.AbreastException;
import dev.abreast.model.Commit;
import dev.abreast.model.Committed;
import dev.abreast.model.Failure;
import dev.abreast.protocol.ValueJson;
import dev.abreast.transfer.UpdatePages.Entry;
import java.util.List;
import java.util.function.Consumer;

/** Runs the batches of a bulk update on a copy of the graph, to say what they would change. */
final class UpdateTrial {
  private final Graph copy;
  private final LocalGraph local;
  private final UpdatePages pages;
  private final DiffSummary summary = new DiffSummary();

  UpdateTrial(Graph copy, UpdatePages pages) {
    this.copy = copy;
    this.local = new LocalGraph(copy);
    this.pages = pages;
  }

  DiffSummary runFrom(UpdateBookmark start, int batchSize, Consumer<String> report) {
    Progress progress = Progress.withBar(start.passed(), pages.size(), report);
    for (var page = pages.after(start.place());
        !page.isEmpty();
        page = pages.after(page.getLast().place())) {
      List<Entry> matches = page.stream().filter(entry -> !entry.matches().isEmpty()).toList();
      for (int from = 0; from < matches.size(); from += batchSize) {
        apply(matches.subList(from, Math.min(from + batchSize, matches.size())));
      }
      page.forEach(entry -> progress.add(entry.vertices()));
    }
    return summary;
  }

  private void apply(List<Entry> batch) {
    switch (local.apply(new Commit(List.of(), pages.changesFor(batch, List.of())))) {
      case Committed done -> summary.add(new Diff(copy, done.revision()));
      case Failure failure when batch.size() == 1 -> {
        String id = new String(ValueJson.encode(batch.getFirst().id()), UTF_8);
        throw new AbreastException(
            failure.code(), "it would stop at the id " + id + ": " + failure.message());
      }
      case Failure _ -> {
        apply(batch.subList(0, batch.size() / 2));
        apply(batch.subList(batch.size() / 2, batch.size()));
      }
    }
  }
}
