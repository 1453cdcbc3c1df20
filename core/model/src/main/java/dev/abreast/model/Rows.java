package dev.abreast.model;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** The result of a query. Each row has one value for each column. */
public record Rows(List<String> columns, List<List<@Nullable Object>> rows)
    implements MemberResult {}
