package dev.abreast.replication.raft;

import com.alipay.sofa.jraft.rpc.RpcRequests.ErrorResponse;
import dev.abreast.replication.peer.Address;
import dev.abreast.replication.raft.RaftMessages.SettingAside;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides, as a voter starts, whether the entry that its {@link SetAsideMark} names leaves the log.
 * It does only if every voter has such a mark. One that has none may have applied the entry and
 * acknowledged it, even if its own disk no longer holds it.
 *
 * <p>The voter tells nobody where its log ends until this is decided. So to the {@link
 * RestartRules}, one that drops the entry is an old disk, which gets it back from any that has not.
 * The keeper thread drives it, and any thread may ask for its answer and its reason.
 */
final class SetAsideCheck {
  private static final Logger LOG = LoggerFactory.getLogger(SetAsideCheck.class);
  private static final long ANSWER_TIMEOUT_MILLIS = 2_500;
  private static final SettingAside NOTHING = new SettingAside(0);

  private final RaftConfig config;
  private final Transport transport;
  private final Map<Address, Object> answers = new ConcurrentHashMap<>();
  private final Set<Address> asked = ConcurrentHashMap.newKeySet();
  private @Nullable SetAsideMark mark;
  private volatile Object answer = RaftMessages.refusal("it is starting");
  private volatile @Nullable String reason;

  SetAsideCheck(RaftConfig config, Transport transport) {
    this.config = config;
    this.transport = transport;
  }

  void start() throws IOException {
    mark = SetAsideMark.read(config.folder());
    answer = mark == null ? NOTHING : new SettingAside(mark.index());
  }

  /** Asks those who have yet to answer, or else acts on the answers. True once it has. */
  boolean tryToSettle(StateMachine machine) throws IOException {
    if (mark == null || mark.voters().isEmpty()) {
      return true;
    }
    SettingAside own = new SettingAside(mark.index());
    answers.put(config.self(), own);
    List<String> silent = new ArrayList<>();
    for (Address voter : mark.voters()) {
      Object said = answers.get(voter);
      if (!(said instanceof SettingAside)) {
        silent.add(
            said instanceof ErrorResponse e ? voter + " (" + e.getErrorMsg() + ")" : "" + voter);
        ask(voter, own);
      } else if (!said.equals(own)) {
        LOG.warn(
            "Log entry {} stays, because {} has not set it aside, and so may have acknowledged it.",
            own.index(),
            voter);
        reason = null;
        return true;
      }
    }
    if (!silent.isEmpty()) {
      reason =
          "waiting to hear whether entry %d is also set aside at %s"
              .formatted(own.index(), String.join(", ", silent));
      return false;
    }
    reason = null;
    try (SetAside log = new SetAside(config.folder(), machine)) {
      if (!log.dropFrom(mark)) {
        LOG.warn(
            "Log entry {} stays, because this voter may have applied it since it was set aside.",
            own.index());
        return true;
      }
    }
    LOG.warn("Every voter has set log entry {} aside, so the log now ends before it.", own.index());
    return true;
  }

  /** Takes this voter's word back. It must come before the voter applies anything. */
  void end() throws IOException {
    answer = NOTHING;
    SetAsideMark.delete(config.folder());
  }

  /** What to tell a voter that asks. */
  Object answer() {
    return answer;
  }

  /** Whom this voter waits for, or null. */
  @Nullable String reason() {
    return reason;
  }

  private void ask(Address voter, SettingAside question) {
    if (asked.add(voter)) {
      transport.call(
          voter,
          Transport.Channel.CONTROL,
          question,
          ANSWER_TIMEOUT_MILLIS,
          said -> {
            answers.put(voter, said);
            asked.remove(voter);
          });
    }
  }
}
