package dev.abreast.graph;

import dev.abreast.model.Outcome;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one log entry did.
 *
 * @param outcomes one for each commit, in order
 * @param block the revisions that the entry made, or null if it made none
 */
public record Applied(List<Outcome> outcomes, @Nullable Block block) {}
