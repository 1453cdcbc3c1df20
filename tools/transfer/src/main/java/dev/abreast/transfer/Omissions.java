package dev.abreast.transfer;

import dev.abreast.model.Change;
import dev.abreast.model.EdgeId;
import dev.abreast.model.Limits;
import dev.abreast.model.VertexId;
import dev.abreast.protocol.Exportable;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * Names and counts what an export or a restore leaves out. Of the data, that is a value that is too
 * long as JSON, which only an earlier release can have stored. Any thread may call it.
 */
final class Omissions {
  private final Consumer<String> report;
  private final AtomicLong count = new AtomicLong();

  Omissions(Consumer<String> report) {
    this.report = report;
  }

  long count() {
    return count.get();
  }

  /** Whether a change that sets only this property fits a request. If not, it is named. */
  boolean fits(Change change, String property) {
    boolean fits = Exportable.fits(change);
    if (!fits) {
      add(
          "property %s of %s".formatted(quoted(property), describe(change)),
          "as JSON it takes over the %,d bytes that a request may have"
              .formatted(Limits.REQUEST_BYTES));
    }
    return fits;
  }

  void add(String what, String why) {
    count.incrementAndGet();
    report.accept(TextFile.plain("Left out %s: %s".formatted(what, why)));
  }

  private static String describe(Change change) {
    if (change instanceof Change.Link(EdgeId edge, var _)) {
      return "edge [%s,%s,%s,%s]"
          .formatted(
              describe(edge.from()), quoted(edge.type()), describe(edge.to()), quoted(edge.key()));
    }
    return "vertex " + describe(((Change.Put) change).vertex());
  }

  private static String describe(VertexId vertex) {
    return "[%s,%s]"
        .formatted(
            quoted(vertex.label()), vertex.id() instanceof String id ? quoted(id) : vertex.id());
  }

  private static String quoted(String text) {
    return '"' + text + '"';
  }
}
