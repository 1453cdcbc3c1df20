/**
 * The fault suite's commands. A run puts a {@code load} on a {@code cluster} while faults strike
 * it, writes the clients' {@code history} to disk, and has a {@code check} follow that record.
 *
 * <p>The summary gives, for each fault, the longest time that any writer went without an
 * acknowledgement, and the longest that any console was out of date. The second counts from the
 * push's {@code first}, so after a resume it errs long. Progress lines give the rate offered and
 * each node's resident memory. None of these fails a run.
 *
 * <p>{@code OLD_DATA_NEVER_LOOKS_LIVE} breaks if a console that still hears from its node is not
 * told that it lacks a 3 s old change, or is 8 s behind. After a push that came with {@code
 * lagging}, the 8 s count from that push. Time in which the suite's whole process was paused does
 * not count. {@code NODES_RECOVER} allows two minutes from a fault's end. {@code MEMORY_LEVELS_OFF}
 * stops each node for a full collection every 20 s, and breaks if its least memory in each minute
 * rises by 1 MiB four minutes running.
 */
@NullMarked
package dev.abreast.faults;

import org.jspecify.annotations.NullMarked;
