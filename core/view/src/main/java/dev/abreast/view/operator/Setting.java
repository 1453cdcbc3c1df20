package dev.abreast.view.operator;

import dev.abreast.view.eval.Scratch;
import dev.abreast.view.hub.Hubs;
import dev.abreast.view.terms.ViewLimits;

/** What all the views of one node run with. */
public record Setting(
    ViewLimits limits, Tuning tuning, Hubs hubs, Surges surges, Scratch scratch) {}
