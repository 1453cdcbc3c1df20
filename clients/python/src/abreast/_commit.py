"""A commit, which applies at most once."""

import math

from . import _clock as clock
from ._call import Call
from ._doubts import Doubt, Key, Occasion
from ._errors import AbreastError, Message
from ._session import Operation, Session
from ._values import dump, request
from ._writer import Turn, Writer

# These come from the log, which looks up `writer` and `seq` first, so they settle every attempt.
# `seq_reused` doesn't: the same commit gets it if its claims have changed since the first attempt.
_SETTLING = {"guard_failed", "missing_vertex", "bad_value", "expired"}
# Without a revision, these came before the log looked up the key.
_SETTLING_AT_A_REVISION = {"too_large", "graph_full", "query_failed", "too_expensive"}
# The log gives these only for a key under which nothing more can apply.
_KEY_USED = {"expired", "seq_reused", "outcome_forgotten"}

_OTHER_SCOPE = "the client's subject or role has changed since"
_OTHER_USER = "the client's subject or role has changed since the commit was made"
_TOO_OLD = "it is so old that the cluster may have forgotten its writer"

# Paces a caller that repeats a commit which can't be sent.
_REPEAT_PAUSE_MS = 1000


class CommitCall(Call):
    """Each attempt names the cluster of the first, and expires before that can forget the writer.

    A call that repeats a commit in doubt may be unable to learn its outcome. It then uses up the
    key before it says so, and no attempt that is still on its way can apply afterwards.
    """

    def __init__(self, session: Session, writer: Writer, commit: Message) -> None:
        deadline = commit.pop("deadline", None)
        if deadline is not None and not (isinstance(deadline, int) and 0 <= deadline < 1 << 63):
            raise AbreastError("bad_request", '"deadline" must be whole Unix milliseconds')
        self._given_deadline: float = math.inf if deadline is None else deadline
        self._cluster: str | None = commit.pop("cluster", None)
        if not isinstance(self._cluster, str | None):
            raise AbreastError("bad_request", '"cluster" must be a string')
        has_own_key = "writer" in commit
        if not has_own_key:
            if "seq" in commit:
                raise AbreastError("bad_request", '"seq" needs a "writer"')
            commit.update(writer=writer.name, seq=writer.next_seq())
        super().__init__(session, "commit", commit)
        self._key: Key = commit["writer"], commit.get("seq")
        self._doubts = writer.doubts
        self._doubt = self._doubts.join(self._key) if has_own_key else Doubt()
        # With a cluster, the caller says that another client may have sent it there.
        self._doubt.is_assumed |= has_own_key and bool(self._cluster)
        self._user = session.link.users.current
        if self._doubt.is_assumed and not self._doubt.assumed_user:
            self._doubt.assumed_user = self._user
        self._turn = None if has_own_key else Turn(writer, commit["seq"], self)
        # Whether one of this call's own attempts may have applied.
        self._left_doubt = False
        # Whether `expired` could come from a cluster that has forgotten an earlier attempt.
        self._may_expire_unseen = False
        self._was_withheld = False
        # While the key is being used up: why the commit's outcome can't be learned.
        self._forgotten_because: str | None = None

    @property
    def next(self) -> Operation | None:
        return self._turn.after.operation if self._turn and self._turn.after else None

    def attempt(self) -> tuple[int, str] | None:
        link, doubt, turn = self.session.link, self._doubt, self._turn
        # A writer that the client has drawn is the same in every scope.
        scope = None if turn else link.writers
        revision_time = self.session.revision_time
        now = Occasion(clock.now(), clock.unix(), link.cluster_time, revision_time, scope)
        if doubt.has_changed_scope(now, link.users.current):
            self._withhold_from_other_scope(now)
        elif self._user != link.users.current:
            self._withhold(_OTHER_USER, "forbidden")
        elif not self._forgotten_because and doubt.is_old(now):
            self._withhold(_TOO_OLD)
        if self._was_withheld or (turn and not turn.take()):
            return None
        fields: Message = {"cluster": self._cluster or link.cluster}
        if self._forgotten_because:
            # The log remembers that this has expired, and it takes no revision.
            fields.update(writer=self._key[0], seq=self._key[1], deadline=0, do=[])
            text = request(op="commit", id=self.id, **fields)
        else:
            fields.update(self._deadline_fields(now))
            if turn:
                fields["follows"] = turn.before.seq if turn.before else 0
            text = f"{dump(fields)[:-1]},{self.text[1:]}"
        doubt.attempt_began(now)
        return self.sending(text)

    def _deadline_fields(self, now: Occasion) -> Message:
        # An assumed attempt has a deadline of its own, which a correction leaves alone.
        is_first = not self._doubt.may_own_apply
        can_correct = is_first and "first" in self.session.link.hello.get("features", ())
        # A node of 0.9.3 can't put a wrong deadline right, so there it takes a revision's time too.
        is_time_known = can_correct or self._doubt.may_apply or now.revision_time > 0
        own = self._doubt.deadline(now) if is_time_known else math.inf
        given = self._given_deadline
        self._may_expire_unseen |= (
            own < given or self._doubt.is_assumed or self._doubt.is_overdue(now)
        )
        self._doubt.last_deadline = max(self._doubt.last_deadline, min(own, given))
        if own < given:
            return {"deadline": own, "first": True} if can_correct else {"deadline": own}
        return {} if given == math.inf else {"deadline": given}

    def _withhold_from_other_scope(self, now: Occasion) -> None:
        """Nobody else can use up a user's key, so only their deadlines end that user's attempts."""
        if not self._doubt.last_deadline:
            # An assumed attempt's deadline is no later than one that is chosen now.
            self._doubt.last_deadline = min(self._given_deadline, self._doubt.deadline(now))
        if self._doubt.has_expired(now):
            self._withhold(_OTHER_SCOPE)
        else:
            delay_ms = 0 if self._left_doubt else _REPEAT_PAUSE_MS
            self._withhold(_OTHER_SCOPE, "unknown_outcome", delay_ms)

    def _withhold(self, cause: str, code: str = "outcome_forgotten", delay_ms: int = 0) -> None:
        """Fails in a task of its own, since each failure starts the next commit of the line."""
        self._was_withheld = True
        error = AbreastError(code, cause)
        self.timeout.set(delay_ms, lambda: self.session.fail(self, error))

    def end_attempt(self, may_have_applied: bool) -> None:
        if self.in_flight:
            self.in_flight = False
            self._left_doubt |= may_have_applied
            self._doubt.attempt_ended(may_have_applied)

    def succeed(self, message: Message) -> None:
        self.end_attempt(may_have_applied=True)
        if self._forgotten_because:
            # The key was that of an empty commit, which need not be this call's.
            self._fail_in_doubt("outcome_forgotten", self._forgotten_because, answered=True)
        else:
            self._leave(answered=True, is_settled=True)
            super().succeed(message)

    def refused(self, error: AbreastError) -> bool:
        if self._turn:
            self._turn.refused(was_early=error.code == "out_of_order")
        return super().refused(error)

    def disconnected(self, reason: str) -> None:
        super().disconnected(reason)
        if self._turn:
            self._turn.disconnected()

    def failed(self, error: AbreastError, answered: bool) -> None:
        self.end_attempt(may_have_applied=not answered)
        self.timeout.cancel()
        if answered and error.code == "wrong_cluster" and self._doubt.is_assumed:
            # A cluster that was grown, restored or recovered from that one may hold the commit.
            # It refuses every late attempt that names that one, too.
            self._fail_in_doubt("outcome_forgotten", error.message, answered)
            return
        is_key_used = answered and error.code in _KEY_USED
        is_key_invalid = answered and bool(self._forgotten_because) and _shows_key_invalid(error)
        if self._forgotten_because and not is_key_invalid:
            code = "outcome_forgotten" if is_key_used else "unknown_outcome"
            self._fail_in_doubt(code, self._forgotten_because, answered)
            return
        is_too_late = self._may_expire_unseen and error.code == "expired"
        if is_too_late:
            self.session.revision_time = 0
        is_settled = is_key_invalid or (answered and _settles(error) and not is_too_late)
        if is_settled or not self._doubt.may_apply:
            self._leave(answered, is_settled)
            super().failed(error, answered)
        else:
            self._give_up(error, answered, is_key_used)

    def _give_up(self, error: AbreastError, answered: bool, is_key_used: bool) -> None:
        # A refusal's own words may say that its attempt applied nothing, which would mislead.
        is_refusal = not self._was_withheld and (answered or self.last_refusal)
        cause = f"the last attempt ended with {error.code}" if is_refusal else error.message
        # A caller that repeats a commit until its outcome is known must learn when to stop.
        is_last_word = error.code == "outcome_forgotten" or (answered and self._doubt.calls == 1)
        if not is_last_word or self._left_doubt:
            self._fail_in_doubt("unknown_outcome", cause, answered)
            return
        if answered:
            cause += f": {error.message}"
        if is_key_used or cause == _OTHER_SCOPE:
            self._fail_in_doubt("outcome_forgotten", cause, answered)
        else:
            self._forgotten_because, self._was_withheld = cause, False
            self.begin()

    def _leave(self, answered: bool, is_settled: bool) -> None:
        if self._turn:
            held = self._turn.leave(answered)
            self.session.start(self.next)
            self.session.start(held)
        else:
            self._doubts.leave(self._key, self._doubt, is_settled)

    def _fail_in_doubt(self, code: str, cause: str, answered: bool) -> None:
        self._leave(answered, is_settled=False)
        writer, seq = self._key
        problem = f'the commit with writer "{writer}" and seq {seq} may or may not apply: {cause}'
        super().failed(AbreastError(code, problem), answered)


def _settles(refusal: AbreastError) -> bool:
    return refusal.code in _SETTLING or (
        refusal.code in _SETTLING_AT_A_REVISION and refusal.revision is not None
    )


def _shows_key_invalid(refusal: AbreastError) -> bool:
    """Whether an empty commit was refused for a key that no commit can have."""
    names_key = '"writer"' in refusal.message or '"seq"' in refusal.message
    return names_key and refusal.code in {"bad_request", "too_large"}
