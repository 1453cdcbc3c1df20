"""The client for asyncio."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from typing import Any, Self, TypedDict, Unpack

from ._call import Call
from ._commit import CommitCall
from ._errors import AbreastError, Message
from ._frozen import FrozenDict
from ._home import Pending, raises_when_awaited
from ._iterators import Pages, Reader, Revisions, States
from ._link import Options
from ._modifies import Change
from ._nodes import cluster_named_by
from ._results import (
    Committed,
    ConnectionState,
    Page,
    Revision,
    State,
    parse_place,
    result_of,
    rows_of,
)
from ._session import Session
from ._values import present, wrap
from ._watch import Watch
from ._writer import Writer

Json = Mapping[str, Any]

# The fields of a commit whose own names Python reserves.
_KEYWORDS = {"guards": "if", "acting_for": "for"}


class Member(TypedDict, total=False):
    """A query's text, or the name of one that the cluster has, with its parameters."""

    query: str
    name: str
    params: Json


Members = Mapping[str, str | Member]


class CommitOptions(TypedDict, total=False):
    """The parts of a commit besides its changes, as docs/protocol.md has them."""

    guards: Sequence[Json]
    name: str
    params: Json
    writer: str
    seq: int
    cluster: str | None
    deadline: int
    stage: Json
    acting_for: str


class AsyncGroup:
    """A watched group. Iterating gives each newest state, and raises what ends the group."""

    def __init__(self, watch: Watch, client: "AsyncClient") -> None:
        self._watch = watch
        self._client = client

    @property
    def state(self) -> State | None:
        return self._watch.state and self._watch.as_of_now(self._watch.state)

    def __aiter__(self) -> Reader[State]:
        return States(self._watch)

    async def sync(self, revision: int | None = None) -> State:
        """The first state at this revision or later; by default, at the client's last commit."""
        self._watch.session.home.check()
        if revision is None:
            self._watch.session.home.catch_up()
            if self._client._open_commits:
                await asyncio.wait(self._client._open_commits)
            revision = self._watch.session.written_revision
        return self._watch.as_of_now(await self._watch.sync(revision))

    @raises_when_awaited
    def modify(self, set: Members | None = None, drop: Sequence[str] = ()) -> Pending[State]:
        """Adds, replaces and drops members in one state. If it fails, the group goes on."""
        if isinstance(drop, str) or not all(isinstance(name, str) for name in drop):
            raise AbreastError("bad_request", "drop takes a list of names")
        change = Change(_copy(set or {}), list(drop))
        outcome = self._watch.session.home.begin(lambda: self._watch.modify(change))

        async def wait() -> State:
            return await outcome()

        return wait()

    def pause(self) -> None:
        """Frees the node of the group, whose state stays and turns stale."""
        self._watch.session.pause(self._watch)

    def resume(self) -> None:
        self._watch.session.resume(self._watch)

    def close(self) -> None:
        self._watch.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


class AsyncClient:
    """A connection to a cluster that moves to another node when its own fails.

    It connects in the background, and belongs to the event loop in which it was made.
    """

    def __init__(self, urls: str | Sequence[str], **options: Unpack[Options]) -> None:
        _refuse_unknown(options, Options)
        urls = [urls] if isinstance(urls, str) else urls
        self._named_cluster = options["cluster"] = cluster_named_by(urls, options.get("cluster"))
        self._session = Session(urls, options)
        self._writer = Writer()
        self._open_commits: set[asyncio.Future[Message]] = set()

    @property
    def cluster(self) -> str | None:
        """The id of the cluster that this client keeps to, once that is known."""
        return self._session.link.cluster

    @property
    def connection(self) -> ConnectionState:
        if self._session.home.loop.is_closed():
            return ConnectionState("closed", None, self._session.link.state.cause)
        return self._session.link.state

    def place_of(self, revision: int) -> str:
        """A revision together with its cluster, for another program to read at."""
        if self.cluster is None:
            raise AbreastError("unavailable", "no node has answered yet")
        return f"{self.cluster}:{revision}"

    @raises_when_awaited
    def commit(self, *changes: Json, **options: Unpack[CommitOptions]) -> Pending[Committed]:
        """Applies the changes, or the write of this `name`, at most once.

        It begins at the call, so commits apply in the order of the calls, however they are awaited.
        After `unknown_outcome`, `outcome_forgotten` or a cancellation, it may have applied. After
        any other failure it never will.
        """
        _refuse_unknown(options, CommitOptions)
        commit = {_KEYWORDS.get(name, name): it for name, it in present(**options).items()}
        if changes or "name" not in commit:
            commit["do"] = changes
        home = self._session.home
        if not home.is_current:
            # The loop encodes it later, when the caller may have changed its objects.
            commit |= wrap({n: it for n, it in commit.items() if n not in ("deadline", "seq")})
        guards = options.get("guards") or ()
        members = {n: it.get("member") for n, it in enumerate(guards) if isinstance(it, Mapping)}

        def start() -> asyncio.Future[Message]:
            answer = CommitCall(self._session, self._writer, commit).begin()
            self._open_commits.add(answer)
            answer.add_done_callback(self._open_commits.remove)
            return answer

        outcome = home.begin(start)

        async def wait() -> Committed:
            try:
                done = await outcome()
            except AbreastError as error:
                if error.code == "guard_failed" and error.index is not None:
                    error.member = members.get(error.index)
                raise
            results = tuple(map(rows_of, done.get("results", ())))
            return Committed(done["revision"], done["time"], results)

        return wait()

    @raises_when_awaited
    def query(
        self, members: Members, *, min: int | str | None = None, at: int | str | None = None
    ) -> Pending[State]:
        """Reads a group once: by default with every commit acknowledged anywhere so far."""
        asked = _copy(members)

        async def read() -> State:
            fields = {"members": asked, **self._freshness(min, at)}
            answer = await self._ask("query", fields)
            results = FrozenDict({name: result_of(it) for name, it in answer["members"].items()})
            return State(answer["revision"], answer["time"], results, None, asked)

        return read()

    def query_pages(
        self,
        member: str | Member,
        *,
        size: int = 10_000,
        min: int | str | None = None,
        at: int | str | None = None,
    ) -> Reader[Page]:
        """Reads a result of any length at one revision, in pages of at most `size` rows."""
        return Pages(self._session, _copy({"rows": member}), size, lambda: self._freshness(min, at))

    @raises_when_awaited
    def explain(self, members: Members) -> Pending[dict[str, str]]:
        """Each member's plan, as text for people to read."""
        asked = _copy(members)

        async def read() -> dict[str, str]:
            return dict((await self._ask("explain", {"members": asked}))["plans"])

        return read()

    def watch(
        self,
        members: Members,
        on_state: Callable[[State], object] | None = None,
        *,
        every_ms: int = 0,
    ) -> AsyncGroup:
        """Watches a group. A state comes with each push, and when the group turns stale or live."""
        watch = Watch(self._session, _copy(members), every_ms, on_state)
        self._session.add(watch)
        return AsyncGroup(watch, self)

    def changes(self, after: int | str) -> Reader[Revision]:
        """Every revision later than `after`, which is best the `place` of the last one handled."""
        return Revisions(self._session, after)

    def close(self) -> None:
        """Ends every group and feed, and fails every unanswered request."""
        self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def _ask(self, op: str, fields: Message) -> Message:
        return await self._session.home.begin(lambda: Call(self._session, op, fields).begin())()

    def _freshness(self, least: int | str | None, at: int | str | None) -> Message:
        places = {name: parse_place(it) for name, it in present(min=least, at=at).items()}
        fields: Message = {name: place.revision for name, place in places.items()}
        if least is not None:
            fields["min"] = max(fields["min"], self._session.written_revision)
        # A revision that the caller brings may be of another cluster than the one first reached.
        own = self.cluster if least == 0 and fields["min"] else self._named_cluster
        cluster = next((place.cluster for place in places.values() if place.cluster), own)
        return present(**fields, cluster=cluster)


def _copy(members: Members) -> dict[str, Message]:
    """The members as the protocol has them, out of the reach of later changes by the caller."""
    if not isinstance(members, Mapping):
        raise TypeError('expected members by name, as in {"trucks": "MATCH (t:Truck) RETURN t"}')
    whole = {name: {"query": it} if isinstance(it, str) else it for name, it in members.items()}
    if not all(isinstance(member, Mapping) for member in whole.values()):
        raise TypeError('a member is a query\'s text, or a dictionary with a "query" or a "name"')
    return dict(wrap(whole, ("members",)))


def _refuse_unknown(options: Json, known: type) -> None:
    if unknown := options.keys() - known.__annotations__:
        raise TypeError(f"unexpected keyword argument {min(unknown)!r}")


def is_in_doubt(client: AsyncClient, options: CommitOptions) -> bool:
    """Whether a commit with these options repeats one that may apply."""
    writer = options.get("writer")
    return writer is not None and (
        bool(options.get("cluster"))
        or client._writer.doubts.may_apply((writer, options.get("seq")))
    )
