"""The client on a cluster with tokens and TLS, whose leader is killed."""

import asyncio
import json
import os
import signal
import ssl
import subprocess
import time
from http.client import HTTPSConnection

import pytest
from conftest import ABREAST, running

from abreast import AsyncClient

PORT = 17900
COMMITS = 2000
ROWS = 120_000


def output_of(*command):
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout.strip()


@pytest.fixture
def cluster(tmp_path):
    secret, cert, key = (tmp_path / name for name in ("secret", "cert.pem", "key.pem"))
    secret.touch(0o600)
    secret.write_text(os.urandom(32).hex())
    certify = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=test -addext"
    output_of(*certify.split(), "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", cert)
    secure = ["--secret-file", secret, "--tls-cert", cert, "--tls-key", key]
    manifest = tmp_path / "data/cluster.json"
    with running("cluster", "--dir", manifest.parent, "--port", PORT, "--", *secure) as process:
        while not manifest.exists():
            assert process.poll() is None
            time.sleep(0.1)
        issue = [ABREAST, "token", "--secret-file", secret, "--role", "write", "--subject", "desk"]
        nodes = json.loads(manifest.read_text())["nodes"]
        yield nodes, output_of(*issue), ssl.create_default_context(cafile=cert)


def is_leader(node, token, trust):
    connection = HTTPSConnection(node["url"].removeprefix("https://"), context=trust)
    connection.request("GET", "/v1/status", headers={"Authorization": f"Bearer {token}"})
    role = json.load(connection.getresponse())["role"]
    connection.close()
    return role == "leader"


def test_everything_goes_on_exactly_once_when_the_leader_is_killed(cluster):
    nodes, token, trust = cluster
    [leader] = [node for node in nodes if is_leader(node, token, trust)]
    urls = [node["url"] for node in nodes]
    asyncio.run(asyncio.wait_for(work_through_a_kill(leader, urls, token, trust), 300))


async def connect_to(node, urls, **options):
    """A client draws among its URLs, so this makes new ones until one has drawn the node."""
    while True:
        client = AsyncClient(urls, follow_hints=False, timeout=120, **options)
        await client.query({"ready": "RETURN 1"})
        if client.connection.node == node["url"]:
            return client
        client.close()


async def work_through_a_kill(leader, urls, token, trust):
    async with await connect_to(leader, urls, token=lambda: token, ssl=trust) as client:
        for first in range(0, ROWS, 40_000):
            loads = [{"put": ["Load", n]} for n in range(first, first + 40_000)]
            start = (await client.commit(*loads)).revision

        text = {"text": "x" * 1000}
        long = {"cypher": "UNWIND range(1, 1100) AS n RETURN n, $text", "params": text}
        returned = await client.commit(long, writer="mine", seq=1)

        states = []
        members = {name: f"MATCH (c:Counter {{id: '{name}'}}) RETURN c.n" for name in "ab"}
        group = client.watch(members, states.append)
        await group.sync()
        feed = client.changes(client.place_of(start))
        pages = client.query_pages("MATCH (l:Load) RETURN l.id", size=50_000)
        ids = [row[0] for row in (await anext(pages)).rows]
        await client.commit({"delete": ["Load", ROWS - 1]}, acting_for="ann")

        count = {"cypher": "MERGE (c:Counter {id: 'a'}) SET c.n = coalesce(c.n, 0) + 1 RETURN c.n"}
        also = {"put": ["Counter", "b"], "add": {"n": 1}}
        commits = [asyncio.create_task(client.commit(count, also)) for _ in range(COMMITS)]
        await commits[COMMITS // 10]
        os.kill(leader["pid"], signal.SIGKILL)
        commits += [asyncio.create_task(client.commit(count, also)) for _ in range(COMMITS)]
        done = await asyncio.gather(*commits)
        assert client.connection.node != leader["url"]
        assert [it.results[0].rows for it in done] == [((n + 1,),) for n in range(2 * COMMITS)]

        again = await client.commit(long, writer="mine", seq=1)
        assert again == returned
        assert len(again.results[0].rows) == 1100

        last = await group.sync()
        assert last["a"].rows == ((2 * COMMITS,),)
        assert all(state["a"].rows == state["b"].rows for state in states)
        assert [it.revision for it in states] == sorted(it.revision for it in states)
        assert not all(state.live for state in states)

        async for page in pages:
            ids += [row[0] for row in page.rows]
        assert ids == list(range(ROWS))

        fed = [await anext(feed) for _ in range(done[-1].revision - start)]
        assert [it.revision for it in fed] == list(range(start + 1, done[-1].revision + 1))
        assert [it.revision for it in fed if it.changes][1:] == [it.revision for it in done]
        assert next((it.subject, it.acting_for) for it in fed if it.changes) == ("desk", "ann")
