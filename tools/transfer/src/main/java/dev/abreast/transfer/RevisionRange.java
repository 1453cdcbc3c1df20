package dev.abreast.transfer;

import dev.abreast.model.JobStep;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** The revisions that an undo takes back, from the first to the last. */
record RevisionRange(long first, long last) {
  private static final Pattern MARK = Pattern.compile("undo-([0-9]{1,18})-([0-9]{1,18})");

  boolean contains(long revision) {
    return first <= revision && revision <= last;
  }

  RevisionRange olderHalf() {
    return new RevisionRange(first, first + (last - first) / 2);
  }

  RevisionRange newerHalf() {
    return new RevisionRange(olderHalf().last + 1, last);
  }

  /**
   * Tells a later undo that a commit takes back writes of this range, and is no new work. It ends a
   * job that doesn't exist, so it changes nothing, but an archive keeps it.
   */
  JobStep mark() {
    return new JobStep.End("undo-" + first + "-" + last);
  }

  /** The range whose {@link #mark} is among a commit's steps, or null. */
  static @Nullable RevisionRange markedBy(List<JobStep> steps) {
    for (JobStep step : steps) {
      Matcher mark = MARK.matcher(step.name());
      if (step instanceof JobStep.End && mark.matches()) {
        return new RevisionRange(Long.parseLong(mark.group(1)), Long.parseLong(mark.group(2)));
      }
    }
    return null;
  }
}
