package dev.abreast.view.operator;

import dev.abreast.cypher.value.QueryError;
import dev.abreast.view.row.RowOrder;
import dev.abreast.view.row.RowTree;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a pipeline yields. It is immutable.
 *
 * @param error if there is one, the rows mean nothing
 * @param columns where each column is in a row, which may also hold sort keys
 */
public record Output(
    @Nullable QueryError error, RowTree rows, RowOrder order, List<Integer> columns) {}
