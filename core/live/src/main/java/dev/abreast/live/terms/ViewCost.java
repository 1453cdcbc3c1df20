package dev.abreast.live.terms;

import dev.abreast.model.Member;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one view, or all the views of one shape or name, have cost this node.
 *
 * @param member the query and parameters of the first member that asked for it
 * @param name the definition by which it was first asked for, if any
 * @param isPart whether this is a part of that query, which views share
 * @param views how many views this adds up
 * @param groups how many groups share them now
 * @param cpuNanos the CPU time of their advances, estimated from a sample of the brief ones
 * @param work graph reads and rows since they were made, first evaluations included
 * @param advances how many times they were brought to a newer revision
 * @param wastedAdvances those of the advances that left the rows as they were
 */
public record ViewCost(
    Member member,
    @Nullable String name,
    boolean isPart,
    int views,
    int groups,
    long cpuNanos,
    long work,
    long advances,
    long wastedAdvances,
    long memoryBytes) {
  /**
   * The views and the shapes that have cost most, each with the most work first, and all names,
   * with the most time first.
   */
  public record Ranking(List<ViewCost> views, List<ViewCost> shapes, List<ViewCost> names) {}

  /** What is left of it when its views have ended. It keeps no parameters, which may be large. */
  public ViewCost onceGone() {
    return new ViewCost(
        new Member(member.query()),
        name,
        isPart,
        0,
        0,
        cpuNanos,
        work,
        advances,
        wastedAdvances,
        0);
  }

  public ViewCost plus(ViewCost other) {
    return new ViewCost(
        member,
        name,
        isPart,
        views + other.views,
        groups + other.groups,
        cpuNanos + other.cpuNanos,
        work + other.work,
        advances + other.advances,
        wastedAdvances + other.wastedAdvances,
        memoryBytes + other.memoryBytes);
  }
}
