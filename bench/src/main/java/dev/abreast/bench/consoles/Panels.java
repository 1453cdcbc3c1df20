package dev.abreast.bench.consoles;

import dev.abreast.bench.workload.Workload.Group;
import dev.abreast.model.Member;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The members of one console, as they change. By turns, one panel takes another console's
 * parameters, and then its own again, so a long run keeps the workload's mix of views.
 */
final class Panels {
  /** One panel's next member, by text and as it is sent. */
  record Change(String name, Member byText, Member sent) {}

  private final Group group;
  private final Map<String, Member> own;
  private final Logins logins;
  private final Logins.Login login;
  private Map<String, Member> byText;
  private Map<String, Member> sent;
  private @Nullable Change wayBack;

  Panels(int console, Group group, Logins logins) {
    this.group = group;
    own = group.members();
    this.logins = logins;
    login = logins.login(console, group);
    byText = own;
    sent = login.members();
  }

  /** Those of a new user at the same console, who has a new token. */
  Panels anew(int console) {
    return new Panels(console, group, logins);
  }

  @Nullable String token() {
    return login.token();
  }

  /** The claims that a read of these members needs, or null if their texts say all. */
  @Nullable Map<String, @Nullable Object> claimsToRead() {
    return login.claims();
  }

  /** What such a read asks for. */
  Map<String, Member> toRead() {
    return login.claims() == null ? byText : sent;
  }

  /** The members that the last push was of. */
  Map<String, Member> byText() {
    return byText;
  }

  /** The same, for a subscription. */
  Map<String, Member> sent() {
    return sent;
  }

  /** Null if the panel that was drawn has no other parameters. */
  @Nullable Change draw(Choices choices) {
    if (wayBack != null || own.isEmpty()) {
      return wayBack;
    }
    var panel = List.copyOf(own.entrySet()).get(ThreadLocalRandom.current().nextInt(own.size()));
    Member drawn = choices.besides(panel.getValue());
    Member other = drawn == null ? panel.getValue() : logins.borrowed(drawn, panel.getValue());
    return other.equals(panel.getValue())
        ? null
        : new Change(panel.getKey(), other, logins.chosen(other));
  }

  /** A push has carried out the change that was last drawn. */
  void apply(Change change) {
    byText = new LinkedHashMap<>(byText);
    sent = new LinkedHashMap<>(sent);
    var undo =
        new Change(
            change.name,
            Objects.requireNonNull(byText.put(change.name, change.byText)),
            Objects.requireNonNull(sent.put(change.name, change.sent)));
    wayBack = wayBack == null ? undo : null;
  }
}
