package dev.abreast.graph.decide;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * One run's decision of a commit.
 *
 * @param logged the commit as the log is to hold it
 * @param reads the keys that it rests on, or null if it rests on all the data
 * @param readClock whether it holds only at the time that the run was given
 */
@SuppressWarnings("ArrayRecordComponent") // They are never compared.
record Ruling(byte[] logged, Content content, @Nullable LongArrayList reads, boolean readClock) {}
