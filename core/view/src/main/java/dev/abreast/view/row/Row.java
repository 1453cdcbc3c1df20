package dev.abreast.view.row;

import org.jspecify.annotations.Nullable;

/** Values that nobody changes any more, and their weight. */
@SuppressWarnings("ArrayRecordComponent") // Rows are never compared as records.
public record Row(@Nullable Object[] values, long weight) {}
