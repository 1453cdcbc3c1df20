package dev.abreast.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** The named write {@code book}, as the manual defines it. */
class ManualBookingsTest extends WithTenants {
  @Test
  void hoursOfAnotherTypeNeverDoubleBook() throws Exception {
    start(0);
    commit("{'put':['Bike',1]},{'put':['Truck',1],'set':{'carrier':'bolt'}}");
    String rider = token("console", "ann", "carrier=bolt");
    for (String page : List.of("docs/tutorial.md", "docs/names.md")) {
      define(
          Document.read(page, port, port).examples().stream()
              .filter(example -> example.language().equals("json"))
              .findFirst()
              .orElseThrow()
              .text());
      assertThat(book(rider, "10", "12")).isEqualTo("ok");
      for (String start : List.of("11", "'11'", "[11]", "null")) {
        for (String end : List.of("14", "'14'", "[14]", "null")) {
          assertThat(book(rider, start, end))
              .as("%s: %s to %s", page, start, end)
              .isEqualTo("guard_failed");
        }
      }
      assertThat(book(rider, "12", "14")).isEqualTo("ok");
    }
  }

  private String book(String token, String start, String end) throws Exception {
    String call =
        "{'name':'book','params':{'bike':1,'truck':1,'start':%s,'end':%s}}".formatted(start, end);
    return code(post(port, token, "/v1/commit", call));
  }
}
