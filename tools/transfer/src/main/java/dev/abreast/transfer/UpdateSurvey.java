package dev.abreast.transfer;

import static java.util.Objects.requireNonNull;

import dev.abreast.client.Client;
import dev.abreast.cypher.bulk.Question;
import dev.abreast.model.AbreastException;
import dev.abreast.model.ErrorCode;
import dev.abreast.model.Member;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;

/** Answers one question of a bulk update about the graph, in reads of a bounded size. */
final class UpdateSurvey {
  private static final long SMALLEST_PAGE = 100;

  private final Client client;
  private final Question question;
  private final Map<String, @Nullable Object> params;
  private final Map<Object, Set<Object>> valuesByGroup = new HashMap<>();
  private long pageSize = UpdatePages.PAGE;

  UpdateSurvey(Client client, Question question, Map<String, @Nullable Object> params) {
    this.client = client;
    this.question = question;
    this.params = params;
  }

  boolean holds() {
    return labelsToRead().stream()
        .allMatch(label -> UpdatePages.LEAST_IDS.stream().allMatch(id -> holdsFrom(label, id)));
  }

  private Collection<String> labelsToRead() {
    return question.labels().isEmpty()
        ? UpdatePages.sizesOf(client, null).keySet()
        : question.labels().stream().min(Comparator.comparingLong(this::sizeOf)).orElseThrow();
  }

  private long sizeOf(List<String> labels) {
    return labels.stream()
        .mapToLong(label -> UpdatePages.sizesOf(client, label).getOrDefault(label, 0L))
        .sum();
  }

  /** Each page starts at the last id of the one before, since several vertices may have that. */
  private boolean holdsFrom(String label, Object least) {
    Object from = least;
    while (true) {
      List<@Nullable Object> page = read(label, from);
      if (!((List<?>) requireNonNull(page.get(0))).stream().allMatch(each -> add((List<?>) each))) {
        return false;
      }
      if ((Long) requireNonNull(page.get(1)) < pageSize) {
        return true;
      }
      if (from.equals(page.get(2))) {
        throw new AbreastException(ErrorCode.TOO_EXPENSIVE, "too many vertices share an id");
      }
      from = requireNonNull(page.get(2));
    }
  }

  /** Notes a value of a group, and returns whether that still has few enough. */
  private boolean add(List<?> pair) {
    Set<Object> values = valuesByGroup.computeIfAbsent(pair.getFirst(), _ -> new HashSet<>());
    values.add(pair.getLast());
    return values.size() <= question.mostValues();
  }

  private List<@Nullable Object> read(String label, Object from) {
    Member page = question.page(label, from, pageSize, params);
    try {
      return Loader.rows(client, page.query(), page.params()).getFirst();
    } catch (CompletionException | AbreastException e) {
      if (BulkUpdate.failureOf(e).code() != ErrorCode.TOO_EXPENSIVE || pageSize <= SMALLEST_PAGE) {
        throw e;
      }
      pageSize /= 10;
      return read(label, from);
    }
  }
}
