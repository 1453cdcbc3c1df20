package dev.abreast.transfer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProgressTest {
  @Test
  void moreChangesThanExpectedAreNotOverAHundredPercent() throws InterruptedException {
    List<String> lines = new ArrayList<>();
    Progress progress = new Progress(10, lines::add);
    Thread.sleep(2100);

    progress.add(13);

    assertThat(lines).singleElement().asString().startsWith("100%  13 of 13,");
  }
}
