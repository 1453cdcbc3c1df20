"""Plays the cases that all clients share. The README beside them gives their format."""

import asyncio
import copy
import heapq
import itertools
import json
import random
from pathlib import Path

import pytest

from abreast import AbreastError, AsyncClient, _clock, _socket
from abreast._values import wrap

CASES = Path(__file__).parents[3] / "core/protocol/cases"
SEEDS = 10
# More turns of the event loop than any chain of the client's tasks takes.
TURNS = 6


class FakeClock:
    def __init__(self, patch):
        self.ms = self.stalled = self.slept = 0
        self.timers = []
        self.order = itertools.count()
        patch.setattr(_clock, "now", lambda: self.ms + self.stalled)
        patch.setattr(_clock, "unix", self.unix)
        patch.setattr(_clock, "call_later", self.call_later)

    def unix(self):
        return 1_000_000_000 + self.ms + self.slept

    def call_later(self, ms, action):
        handle = asyncio.Handle(action, (), asyncio.get_running_loop())
        # A fraction of a millisecond must still take time.
        due = self.ms + (max(1, int(ms)) if ms > 0 else 0)
        heapq.heappush(self.timers, (due, next(self.order), handle, action))
        return handle

    async def advance(self, ms, until=lambda: False):
        end = self.ms + ms
        while True:
            for _ in range(TURNS):
                await asyncio.sleep(0)
            while self.timers and self.timers[0][2].cancelled():
                heapq.heappop(self.timers)
            if found := until():
                return found
            if not self.timers or self.timers[0][0] > end:
                self.ms = end
                return None
            self.ms, _, _, action = heapq.heappop(self.timers)
            action()


class FakeSocket:
    def __init__(self, url, listener):
        self.node = "http" + url[2:].partition("/v1/ws")[0]
        self.listener = listener
        self.state = "dialling"
        self.sent = []

    def send(self, text):
        self.sent.append(json.loads(text))

    def close(self):
        self.state = "closed"

    def open(self):
        self.state = "open"
        self.listener.opened()


def spoil(members):
    """Changes the parameters, as a caller that uses its objects again would."""
    for member in members.values():
        for value in member.get("params", {}).values():
            if isinstance(value, list):
                value.clear()
        member.get("params", {}).clear()


class Player:
    """Each `do_` method plays the steps of one kind."""

    def __init__(self, case, patch):
        self.clock = FakeClock(patch)
        self.sockets, self.fed, self.unanswered, self.tasks = [], [], [], []
        self.variables, self.groups, self.states, self.outcomes = {}, {}, {}, {}
        self.tokens = list(case.get("tokens", []))
        self.last_state = self.last_revision = self.turned_to = None
        self.is_oldest = self.is_in_parts = False
        patch.setattr(_socket, "Socket", self.dial)
        self.client = AsyncClient(
            case.get("urls", ["http://a:1"]),
            token=self.next_token if "tokens" in case else None,
            zone=case.get("zone"),
            on_connection=lambda state: setattr(self, "told", state),
        )
        self.told = self.client.connection

    def dial(self, url, ssl, listener):
        self.sockets.append(FakeSocket(url, listener))
        return self.sockets[-1]

    async def next_token(self):
        if self.tokens:
            return self.tokens.pop(0)
        self.unanswered.append(asyncio.Future())
        return await self.unanswered[-1]

    @property
    def socket(self):
        ours = [s for s in self.sockets if s.state == "open" and self.turned_to in (None, s.node)]
        return ours[0 if self.turned_to and self.is_oldest else -1]

    def dial_of(self, url=None):
        return next((s for s in self.sockets if s.state == "dialling" and url in (None, s.node)), 0)

    def track(self, name, awaitable):
        async def run():
            try:
                if result := await awaitable:
                    self.outcomes[name] = result.revision
            except AbreastError as error:
                self.outcomes[name] = error

        self.tasks.append(asyncio.create_task(run()))

    def bound(self, template):
        if isinstance(template, dict):
            return {key: self.bound(value) for key, value in template.items()}
        if isinstance(template, list):
            return [self.bound(value) for value in template]
        return self.variables.get(template, template)

    def bind(self, expected, actual):
        if isinstance(expected, str) and expected.startswith("?"):
            self.variables.setdefault(expected, actual)
        elif isinstance(expected, dict) and isinstance(actual, dict):
            for key in expected.keys() & actual.keys():
                self.bind(expected[key], actual[key])

    def match(self, expected, actual):
        self.bind(expected, actual)
        assert actual == self.bound(expected)

    def do_watch(self, name, step):
        def on_state(state):
            self.states[name].append(state)
            assert not step.get("throws"), "the listener's own fault"

        async def await_end():
            async for _ in self.groups[name]:
                pass

        self.states[name] = []
        given = step["members"]
        self.groups[name] = self.client.watch(given, on_state, every_ms=step.get("every_ms", 0))
        self.track(name, await_end())
        spoil(given)

    def do_query(self, name, step):
        self.track(name, self.client.query(step["members"], min=step.get("min")))

    def do_pages(self, name, step):
        pages = self.client.query_pages(step["member"], size=step["size"])
        spoil({"given": step["member"]})

        async def read():
            async for page in pages:
                self.fed += [value for (value,) in page.rows]
            return page

        self.track(name, read())

    def do_read(self, _, step):
        assert self.fed == step["values"]
        self.fed.clear()

    def do_commit(self, name, step):
        options = {"guards" if key == "if" else key: it for key, it in step["body"].items()}
        self.track(name, self.client.commit(*options.pop("do", ()), **options))

    def do_guard(self, name, step):
        self.track(name, self.client.commit(guards=self.last_state.unchanged()))

    def do_changes(self, name, step):
        async def follow():
            async for revision in self.client.changes(step["after"]):
                self.fed.append(revision.revision)
                self.last_revision = revision
                if step.get("slow"):
                    self.handling = asyncio.Future()
                    await self.handling

        self.track(name, follow())

    def do_handled(self, name, step):
        if "code" in step:
            self.handling.set_exception(AbreastError(step["code"], ""))
        else:
            self.handling.set_result(None)

    def do_modify(self, name, step):
        group = self.groups[step["group"]]
        self.track(name, group.modify(step.get("set"), step.get("drop", ())))
        spoil(step.get("set", {}))

    def do_pause(self, name, step):
        self.groups[name].pause()

    def do_resume(self, name, step):
        self.groups[name].resume()

    def do_close(self, _, step):
        self.client.close()

    def do_sync(self, name, step):
        self.track(name, self.groups[step["group"]].sync(step.get("min")))

    def do_stop(self, name, step):
        self.groups[name].close()
        self.outcomes[name] = None

    def do_turnto(self, url, step):
        self.turned_to, self.is_oldest = self.bound(url), step.get("oldest")

    async def do_accept(self, url, step):
        self.turned_to = None
        dialled = await self.clock.advance(3000, self.dial_of)
        self.match(url, dialled.node)
        assert dialled.node != self.bound(step.get("not"))
        dialled.open()

    async def do_reach(self, url, step):
        (await self.clock.advance(step["within"], lambda: self.dial_of(url))).open()

    async def do_replaced(self, url, step):
        end = self.clock.ms + step["for"]
        while dialled := await self.clock.advance(end - self.clock.ms, lambda: self.dial_of(url)):
            dialled.open()
            self.do_greet(2, {"cluster": "other"})

    def do_greet(self, revision, step):
        hello = {"op": "hello", "protocol": 1, "node": "n", "cluster": "c", "features": ["first"]}
        hello.update(cluster_time=step.get("time", self.clock.unix()), revision=revision)
        self.socket.listener.received(json.dumps(hello | step))

    def do_bulk(self, feed, step):
        changes = [{"put": ["T", "x" * step.get("length", 1)]}] * step["changes"]
        revisions = [{"revision": step["revision"], "time": 1, "do": changes}]
        message = {"op": "changed", "id": self.bound(feed), "revisions": revisions}
        self.socket.listener.received(json.dumps(message))

    def do_part(self, _, step):
        self.socket.listener.received("+ ")
        self.is_in_parts = True

    def do_node(self, message, step):
        padding = {"padding": " " * step["padding"]} if "padding" in step else {}
        text = json.dumps(self.bound(message) | padding, separators=(",", ":"))
        self.socket.listener.received("." + text if self.is_in_parts else text)
        self.is_in_parts = False

    def do_token(self, token, step):
        self.unanswered[step["request"]].set_result(token)

    def do_drop(self, _, step):
        self.socket.listener.lost(None)

    def do_drain(self, _, step):
        self.socket.listener.lost(1001)

    async def do_wait(self, ms, step):
        await self.clock.advance(ms)

    def do_sleep(self, ms, step):
        self.clock.slept += ms

    def do_stall(self, ms, step):
        self.clock.stalled += ms

    async def do_sent(self, expected, step):
        sent = (await self.clock.advance(500, lambda: self.socket.sent)).pop(0)
        if sent["op"] == "commit":
            expected.setdefault("cluster", "c")
            for field in ("deadline", "first", "follows"):
                if field not in expected:
                    sent.pop(field, None)
                elif expected[field] is None:
                    del expected[field]
        self.match(expected, sent)

    def do_quiet(self, _, step):
        assert [*self.socket.sent, *itertools.chain(*self.states.values())] == []

    def do_state(self, name, step):
        state = self.states[name].pop(0)
        members = {
            name: {"error": {"code": it.code, "message": it.message}}
            if isinstance(it, AbreastError)
            else wrap(vars(it))
            for name, it in state.members.items()
        }
        actual = vars(state) | {"live": state.live, "staleReason": state.stale_reason}
        for key in step.keys() - {"state", "kept"}:
            assert (members if key == "members" else actual[key]) == step[key]
        for member, positions in step.get("kept", {}).items():
            held = {id(row) for row in self.last_state[member].rows}
            assert {id(state[member].rows[position]) for position in positions} <= held
        self.last_state = state

    def do_fed(self, _, step):
        assert self.fed == step["revisions"]
        self.fed.clear()
        last = self.last_revision
        assert "place" not in step or step["place"] == last.place
        assert "changes" not in step or step["changes"] == len(last.changes)
        assert "author" not in step or step["author"] == [last.subject or "", last.write or ""]

    def do_connection(self, status, step):
        assert self.client.connection is self.told
        assert self.told.status == status
        assert step.get("cause", "") in (self.told.cause or "")

    def do_pending(self, name, step):
        assert name not in self.outcomes

    def do_done(self, name, step):
        assert self.outcomes[name] == step.get("revision")

    def do_failed(self, name, step):
        assert self.outcomes[name].code == step["code"]
        assert "without" not in step or step["without"] not in self.outcomes[name].message


async def play(case, patch):
    player = Player(case, patch)
    for number, step in enumerate(case["steps"]):
        await player.clock.advance(0)
        kind, subject = next(iter(step.items()))
        try:
            if waiting := getattr(player, f"do_{kind.lower()}")(subject, step):
                await waiting
        except Exception as error:
            error.add_note(f"at step {number}: {json.dumps(step)}")
            raise
    player.client.close()


@pytest.mark.parametrize(
    "case",
    [
        pytest.param(case, id=f"{file.stem}: {case['name']}")
        for file in sorted(CASES.glob("*.json"))
        for case in json.loads(file.read_text())
    ],
)
def test_case(case, monkeypatch, caplog):
    for seed in range(SEEDS):
        random.seed(seed)
        asyncio.run(play(copy.deepcopy(case), monkeypatch))
    assert "failed to take" not in caplog.text
