"""The client for asyncio."""

import asyncio
from collections.abc import AsyncGenerator, Callable, Mapping, Sequence
from typing import Any, Self, TypedDict, Unpack

from ._call import Call
from ._commit import CommitCall
from ._errors import AbreastError, Message
from ._feed import Feed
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
        return self._watch.state

    async def __aiter__(self) -> AsyncGenerator[State, None]:
        watch, given = self._watch, None
        while not watch.is_closing:
            if watch.state and watch.state is not given:
                given = watch.state
                yield given
            elif watch.error:
                raise watch.error
            else:
                await watch.changed.wait()

    async def sync(self, revision: int | None = None) -> State:
        """The first state at this revision or later; by default, at the client's last commit."""
        if revision is None:
            if self._client._open_commits:
                await asyncio.wait(self._client._open_commits)
            revision = self._watch.session.written_revision
        return await self._watch.sync(revision)

    async def modify(self, set: Members | None = None, drop: Sequence[str] = ()) -> State:
        """Adds, replaces and drops members in one state. If it fails, the group goes on."""
        if isinstance(drop, str) or not all(isinstance(name, str) for name in drop):
            raise AbreastError("bad_request", "drop takes a list of names")
        return await self._watch.modify(Change(_copy(set or {}), list(drop)))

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
        return self._session.link.state

    def place_of(self, revision: int) -> str:
        """A revision together with its cluster, for another program to read at."""
        if self.cluster is None:
            raise AbreastError("unavailable", "no node has answered yet")
        return f"{self.cluster}:{revision}"

    async def commit(self, *changes: Json, **options: Unpack[CommitOptions]) -> Committed:
        """Applies the changes, or the write of this `name`, at most once.

        After `unknown_outcome`, `outcome_forgotten` or a cancellation, it may have applied. After
        any other failure it never will.
        """
        _refuse_unknown(options, CommitOptions)
        commit = {_KEYWORDS.get(name, name): it for name, it in present(**options).items()}
        if changes or "name" not in commit:
            commit["do"] = changes
        answer = CommitCall(self._session, self._writer, commit).begin()
        self._open_commits.add(answer)
        try:
            done = await answer
        except AbreastError as error:
            if error.code == "guard_failed" and error.index in range(len(commit.get("if", ()))):
                error.member = commit["if"][error.index].get("member")
            raise
        finally:
            self._open_commits.remove(answer)
        results = tuple(map(rows_of, done.get("results", ())))
        return Committed(done["revision"], done["time"], results)

    async def query(
        self, members: Members, *, min: int | str | None = None, at: int | str | None = None
    ) -> State:
        """Reads a group once: by default with every commit acknowledged anywhere so far."""
        asked = _copy(members)
        fields = {"members": asked, **self._freshness(min, at)}
        answer = await Call(self._session, "query", fields).begin()
        results = {name: result_of(member) for name, member in answer["members"].items()}
        return State(answer["revision"], answer["time"], results, None, asked)

    async def query_pages(
        self,
        member: str | Member,
        *,
        size: int = 10_000,
        min: int | str | None = None,
        at: int | str | None = None,
    ) -> AsyncGenerator[Page, None]:
        """Reads a result of any length at one revision, in pages of at most `size` rows."""
        asked, freshness, start = _copy({"rows": member}), self._freshness(min, at), 0
        while True:
            fields = {"members": asked, "page": {"from": start, "rows": size}, **freshness}
            answer = await Call(self._session, "query", fields).begin()
            result = result_of(answer.pop("members")["rows"])
            if isinstance(result, AbreastError):
                raise result
            revision, total = answer["revision"], answer["total"]
            yield Page(result.columns, result.rows, revision, answer["time"], total)
            start += len(result.rows)
            if start >= total:
                return
            freshness = {"at": revision, "cluster": self.cluster}

    async def explain(self, members: Members) -> dict[str, str]:
        """Each member's plan, as text for people to read."""
        answer = await Call(self._session, "explain", {"members": _copy(members)}).begin()
        return dict(answer["plans"])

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

    async def changes(self, after: int | str) -> AsyncGenerator[Revision, None]:
        """Every revision later than `after`, which is best the `place` of the last one handled."""
        feed = Feed(self._session, parse_place(after))
        self._session.add(feed)
        try:
            while revision := await feed.take():
                yield revision
        finally:
            feed.close()

    def close(self) -> None:
        """Ends every group and feed, and fails every unanswered request."""
        self._session.close()

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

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
