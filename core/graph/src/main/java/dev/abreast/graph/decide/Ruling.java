package dev.abreast.graph.decide;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * One run's decision of a commit.
 *
 * @param logged the commit as the log is to hold it
 * @param reads the keys that it rests on, or null if it rests on all the data
 * @param trailAt where {@code logged} has its trail, if it has one
 * @param timeMillis the only time at which it holds, if the run read the clock
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record Ruling(
    byte[] logged,
    Content content,
    @Nullable LongArrayList reads,
    int trailAt,
    OptionalLong timeMillis) {}
