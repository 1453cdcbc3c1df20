"""What asyncio adds to the shared cases: lazy coroutines, cancellations and loops that end."""

import asyncio
from unittest import mock

import pytest

from abreast import AbreastError, AsyncClient


def with_client(url, use):
    async def main():
        async with AsyncClient(url) as client:
            await use(client)

    asyncio.run(main())


def test_a_call_takes_its_order_and_contents_when_it_is_made(url):
    async def use(client):
        params, commits, reads = {}, [], []
        group = client.watch({"n": "MATCH (s:Step) RETURN s.id ORDER BY s.id"})
        await group.sync()
        for params["n"] in range(5):
            commits.append(client.commit({"cypher": "CREATE (:Step {id: $n})", "params": params}))
            reads.append(client.query({"n": {"query": "RETURN $n", "params": params}}))
        assert (await group.sync())["n"].rows == tuple((n,) for n in range(5))
        revisions = [(await commit).revision for commit in reversed(commits)]
        assert revisions == sorted(revisions, reverse=True)
        assert [(await read)["n"].rows for read in reads] == [((n,),) for n in range(5)]

        first, second = group.modify({"n": "RETURN 1"}), group.modify({"n": "RETURN 2"})
        await asyncio.gather(second, first)
        assert group.state["n"].rows == ((2,),)

    with_client(url, use)


def test_a_faulty_commit_fails_when_it_is_awaited(url):
    async def use(client):
        faulty = client.commit({"put": ["T", 1], "set": {"x": b""}})
        error, done = await asyncio.gather(faulty, client.commit(), return_exceptions=True)
        assert isinstance(error, AbreastError)
        assert done.revision > 0

    with_client(url, use)


def test_another_thread_may_hand_a_commit_to_the_loop(url):
    async def use(client):
        loop = asyncio.get_running_loop()
        hand_over = asyncio.run_coroutine_threadsafe
        done = await asyncio.to_thread(lambda: hand_over(client.commit(), loop).result())
        assert done.revision > 0

    with_client(url, use)


def test_another_loop_may_await_a_query(url):
    async def use(client):
        async def read():
            async with asyncio.timeout(20):
                return await client.query({"v": "RETURN 1"})

        # In debug mode, a loop refuses an answer that another thread gives it unsafely.
        state = await asyncio.to_thread(asyncio.run, read(), debug=True)
        assert state["v"].rows == ((1,),)

    with_client(url, use)


def test_a_commit_outside_the_loop_comes_before_a_later_one_inside(url):
    async def start():
        return AsyncClient(url)

    async def commit():
        return await client.commit()

    with asyncio.Runner() as runner:
        client, loop = runner.run(start()), runner.get_loop()
        first = loop.create_task(client.commit())
        second = loop.run_until_complete(commit())
        assert loop.run_until_complete(first).revision < second.revision
        assert runner.run(client.commit(writer="clock", seq=2**60)).revision > second.revision
        client.close()


def test_a_mock_of_the_client_can_be_awaited():
    client = mock.create_autospec(AsyncClient, instance=True)
    client.commit.return_value = "done"
    assert asyncio.run(client.commit()) == "done"


def test_an_iterator_goes_on_after_a_cancelled_wait(url):
    async def interrupt(iterator):
        waiting = asyncio.ensure_future(anext(iterator))
        await asyncio.sleep(0)
        assert waiting.cancel()
        await asyncio.wait([waiting])

    async def use(client):
        pages = client.query_pages("UNWIND [1, 2, 3] AS n RETURN n ORDER BY n", size=1)
        await anext(pages)
        await interrupt(pages)
        assert [page.rows async for page in pages] == [((2,),), ((3,),)]

        feed = client.changes((await client.commit()).revision)
        states = aiter(client.watch({"v": "RETURN 1"}))
        await interrupt(states)
        await interrupt(feed)
        assert (await client.commit()).revision == (await anext(feed)).revision
        assert (await anext(states))["v"].rows == ((1,),)

    with_client(url, use)


def test_a_client_whose_loop_has_ended_is_stale_and_refuses_calls(url):
    async def start():
        client = AsyncClient(url)
        group = client.watch({"v": "RETURN 1"})
        await group.sync()
        return client, group

    client, group = asyncio.run(start())
    assert not group.state.live
    assert client.connection.status == "closed"
    for call in (group.sync, client.commit, lambda: client.query({"v": "RETURN 1"})):
        with pytest.raises(RuntimeError, match="event loop has stopped"):
            asyncio.run(call())
    client.close()
