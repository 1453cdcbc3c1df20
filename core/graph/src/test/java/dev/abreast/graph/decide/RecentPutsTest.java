package dev.abreast.graph.decide;

import static org.assertj.core.api.Assertions.assertThat;

import dev.abreast.graph.Graph;
import dev.abreast.model.Change;
import dev.abreast.model.Update;
import dev.abreast.model.VertexId;
import dev.abreast.transaction.Data.Index;
import dev.abreast.transaction.Mark;
import dev.abreast.transaction.Span;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

final class RecentPutsTest {
  private static final Index INDEX = new Index("Page", "title", true, List.of("body"));

  @AutoClose private final Graph graph = new Graph();

  private final RecentPuts puts = new RecentPuts(new RecentWrites(), 100_000);
  private long end;

  @Test
  void itJudgesAPutWithoutKeepingItsValues() {
    assertThat(isTouched("b", 0)).isFalse();
    WeakReference<String> value = put("b".repeat(10_000));
    System.gc();

    assertThat(value.refersTo(null)).isTrue();
    assertThat(isTouched("b".repeat(10_000), 0)).isTrue();
    assertThat(isTouched("b", 0)).isFalse();
  }

  @Test
  void itForgetsItsOldestPutsToStayWithinItsBytes() {
    assertThat(isTouched("c", 0)).isFalse();
    while (end < 1000) {
      put("b");
    }

    assertThat(isTouched("c", 0)).isTrue();
    assertThat(isTouched("c", 990)).isFalse();
  }

  @Test
  void itLetsGoOfThePutsThatNoRunCanHaveMissed() {
    assertThat(isTouched("c", 0)).isFalse();
    put("b");
    put("b");

    puts.releaseBelow(1);

    assertThat(isTouched("c", 0)).isTrue();
    assertThat(isTouched("c", 1)).isFalse();
  }

  private WeakReference<String> put(String text) {
    Update update = Update.setting(Map.of("title", text, "body", text));
    puts.add(end, List.of(new Change.Put(new VertexId("Page", end), update)));
    end++;
    return new WeakReference<>(text);
  }

  private boolean isTouched(String body, long from) {
    Span span = new Span(INDEX, List.of(body), Mark.of("a"), Mark.of("z"), false);
    SpanRead read = new SpanRead(span, 0, false);
    read.reachEnd();
    Source empty = Footing.on(graph.standing(), graph.queryIndexes()).data();
    return puts.touch(read, from, end, empty, from);
  }
}
