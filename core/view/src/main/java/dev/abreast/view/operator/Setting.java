package dev.abreast.view.operator;

import dev.abreast.cypher.Dither;
import dev.abreast.view.eval.Scratch;
import dev.abreast.view.hub.Hubs;
import dev.abreast.view.terms.ViewLimits;
import org.jspecify.annotations.Nullable;

/** What all the views of one node run with. */
public record Setting(
    ViewLimits limits,
    Tuning tuning,
    Hubs hubs,
    Surges surges,
    Scratch scratch,
    @Nullable Dither dither) {

  /** Whether policies apply to its views. */
  public boolean mayHide() {
    return dither != null;
  }

  /** That of the views that may come to hidden elements. Their limits stretch by chance. */
  public Setting with(Dither source) {
    return new Setting(limits, tuning, hubs, surges, scratch, source);
  }

  public Setting with(ViewLimits other) {
    return new Setting(other, tuning, hubs, surges, scratch, dither);
  }
}
