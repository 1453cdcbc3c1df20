"""The blocking client and Python's values, against a real node."""

import copy
import math
import pickle
import re
import signal
import subprocess
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from datetime import UTC, date, datetime, time, timedelta, timezone
from decimal import Decimal
from zoneinfo import ZoneInfo

import pytest
from conftest import ROOT

from abreast import AbreastError, Client, GeoPoint, Point

BERLIN = ZoneInfo("Europe/Berlin")
VALUES = [
    True,
    7,
    7.0,
    -0.0,
    math.inf,
    2**53,
    2**53 + 1,
    -(2**63),
    "é\U0001f69a",
    [1, 2],
    date(2027, 1, 5),
    datetime(2027, 1, 5, 14, 30),
    datetime(2027, 1, 5, 14, 30, 1, 120, UTC),
    datetime(2027, 1, 5, 14, 30, tzinfo=BERLIN),
    datetime(2027, 10, 31, 2, 30, tzinfo=BERLIN, fold=1),
    datetime(9999, 12, 31, 23, 59, 59, tzinfo=ZoneInfo("America/New_York")),
    time(14, 30),
    time(14, 30, 1, 5, timezone(timedelta(hours=-3))),
    timedelta(),
    timedelta(days=1, hours=2, microseconds=3),
    -timedelta(days=2, seconds=0.5),
    -timedelta(microseconds=1),
    Point(1.5, 2.0),
    Point(1.0, 2.0, 3.0),
    GeoPoint(52.5, 13.4, 34.0),
    {"$duration": "P1M2D"},
    {"$date": "+12345-01-01"},
]
STORED = "MATCH (v:Value {id: 1}) RETURN v.it"


def refusal(call, *arguments, **options):
    with pytest.raises(AbreastError) as raised:
        call(*arguments, **options)
    return raised.value


@pytest.mark.parametrize("value", VALUES, ids=repr)
def test_a_value_comes_back_as_it_went_and_can_be_guarded(client, value):
    revision = client.commit({"put": ["Value", 1], "set": {"it": value}}).revision
    state = client.query({"v": STORED})
    [(read,)] = state["v"].rows
    fed = next(client.changes(revision - 1)).changes[0]["set"]["it"]
    for it in (read, fed):
        assert isinstance(it, type(value))
        assert str(it) == str(value)
        assert getattr(it, "tzinfo", None) == getattr(value, "tzinfo", None)

    client.commit({"put": ["Value", 1], "set": {"it": "other"}}, guards=state.unchanged())
    error = refusal(client.commit, guards=state.unchanged())
    assert (error.code, error.index, error.member) == ("guard_failed", 0, "v")


def test_nanoseconds_survive_unless_the_value_is_changed(client):
    text = "2027-01-05T14:30:00.123456789+01:00[Europe/Berlin]"
    [(read,)] = client.query({"v": f"RETURN datetime('{text}')"})["v"].rows
    assert read == datetime(2027, 1, 5, 14, 30, 0, 123456, BERLIN)
    back = [read, read.replace(microsecond=0), read + timedelta(days=1)]
    echo = {"query": "RETURN [t IN $all | toString(t)]", "params": {"all": back}}
    [(texts,)] = client.query({"v": echo})["v"].rows
    assert texts[0] == text
    assert "123456" not in texts[1]
    assert texts[2].startswith("2027-01-06T14:30:00.123456+")


@pytest.mark.parametrize("duplicate", [copy.deepcopy, lambda it: pickle.loads(pickle.dumps(it))])
def test_a_copy_of_a_state_has_the_same_times(client, duplicate):
    query = "RETURN datetime('2027-01-05T10:00Z'), [time('10:00:00.000000001Z')], duration('PT36H')"
    with client.watch({"v": query}) as group:
        copied = duplicate(group.sync())
        assert copied.unchanged() == group.state.unchanged()
    client.commit(guards=copied.unchanged())


def test_a_reader_cannot_change_a_state(client):
    query = "MATCH (p:Patient) WHERE p.id IN $ids RETURN p, p.allergies AS allergies"
    members = {"v": {"query": query, "params": {"ids": [1, 2]}}}
    client.commit({"put": ["Patient", 1], "set": {"allergies": ["nuts"]}})
    with client.watch(members) as group:
        group.sync()
        client.commit({"put": ["Patient", 2], "set": {"allergies": []}})
        for state in (group.sync(), client.query(members)):
            for vertex, allergies in state["v"].rows:
                with pytest.raises(TypeError):
                    allergies.append("latex")
                with pytest.raises(TypeError):
                    vertex["properties"].pop("allergies")
            for record in state["v"].records():
                record["p"]["properties"]["allergies"].append("latex")
            state.unchanged()[0]["params"]["ids"].clear()
            client.commit(guards=state.unchanged())


def test_an_exit_in_the_callers_code_leaves_the_client_running(url, caplog):
    asked = []

    def token():
        asked.append(True)
        sys.exit("no credentials")

    with Client(url, token=token, on_connection=sys.exit, timeout=10) as client:
        group = client.watch({"v": "RETURN 1"}, sys.exit)
        assert group.sync(client.commit().revision).revision > 0
    assert asked
    assert "a listener failed" in caplog.text


def test_a_property_may_have_the_name_of_a_wrapped_value(client):
    revision = client.commit({"put": ["Odd", 1], "set": {"$int": "5"}}).revision
    assert next(client.changes(revision - 1)).changes[0]["set"] == {"$int": "5"}


@pytest.mark.parametrize("value", [Decimal(1), {1}, b"x", 2**63, {1: 2}, "\ud800"], ids=ascii)
def test_a_value_that_would_change_is_refused_and_holds_up_nothing(client, value):
    assert refusal(client.commit, {"put": ["T", 1], "set": {"x": value}}).code == "bad_request"
    assert client.commit().revision > 0


def test_an_option_of_the_wrong_type_is_refused_and_holds_up_nothing(url):
    with Client(url) as client:
        gap = timedelta(seconds=1)
        assert refusal(lambda: client.watch({"v": "RETURN 1"}, every_ms=gap)).code == "bad_request"
        assert refusal(lambda: client.commit(cluster=b"c")).code == "bad_request"
        assert client.commit().revision > 0


def test_a_misspelt_option_is_refused(client, url):
    with pytest.raises(TypeError, match="guard"):
        client.commit(guard=[{"absent": ["Value", 1]}])
    with pytest.raises(TypeError, match="tokens"):
        Client(url, tokens="t")
    with pytest.raises(ValueError, match="URLs"):
        Client("ftp://a")


def test_a_faulty_query_ends_its_group_and_one_that_fails_on_the_data_does_not(client):
    assert refusal(list, client.watch({"v": "MATCH ("})).code == "bad_query"
    state = client.watch({"v": "UNWIND [0] AS n RETURN 1 / n", "w": "RETURN 1"}).sync()
    assert refusal(lambda: state["v"]).code == "query_failed"
    assert state["w"].rows == ((1,),)


def test_a_missing_definition_fails_only_its_own_member(client):
    state = client.watch({"v": {"name": "missing"}, "w": "RETURN 1"}).sync()
    assert "missing" in refusal(lambda: state["v"]).message
    assert state["w"].rows == ((1,),)


def test_threads_share_a_client(client):
    count = {"put": ["Counter", 1], "add": {"n": 1}}
    with (
        client.watch({"n": "MATCH (c:Counter) RETURN c.n"}) as group,
        ThreadPoolExecutor(8) as pool,
    ):
        assert len(set(pool.map(lambda _: client.commit(count).revision, range(200)))) == 200
        assert group.sync()["n"].rows == ((200,),)


def test_closing_ends_iterations_and_the_thread(url):
    before = set(threading.enumerate())
    with ThreadPoolExecutor() as pool, Client(url) as client:
        start = client.commit().revision
        group = client.watch({"v": "RETURN 1"})
        pages = client.query_pages("UNWIND [1, 2] AS n RETURN n", size=1)
        next(pages)
        waiting = [pool.submit(list, group), pool.submit(list, client.changes(start))]
        group.sync()
    assert [future.exception() for future in waiting] == [None, None]
    assert refusal(next, pages).code == refusal(client.commit).code == "unavailable"
    assert set(threading.enumerate()) == before


def test_a_listener_that_would_wait_for_ever_is_stopped(client, caplog):
    client.watch({"v": "RETURN 1"}, lambda _: client.commit()).sync()
    assert "a listener runs on the client's thread" in caplog.text


def test_the_examples_of_the_manual_print_what_it_says(url, tmp_path):
    manual = (ROOT / "docs/python.md").read_text().replace("http://127.0.0.1:7400", url)
    examples = re.findall(r"```python\n([^`]*)```\n\n```text\n([^`]*)```", manual)
    assert len(examples) == manual.count("```python") > 0
    for code, printed in examples:
        command = [sys.executable, "-W", "error", "-c", code]
        ran = subprocess.run(command, capture_output=True, text=True, cwd=tmp_path, timeout=120)
        assert (ran.stderr, ran.stdout) == ("", printed)


def test_an_iterator_goes_on_after_an_interrupted_wait(client):
    def interrupt(*_):
        raise InterruptedError

    feed = client.changes(client.commit().revision)
    former = signal.signal(signal.SIGALRM, interrupt)
    try:
        with pytest.raises(InterruptedError):
            signal.setitimer(signal.ITIMER_REAL, 0.1)
            next(feed)
    finally:
        signal.signal(signal.SIGALRM, former)
    assert client.commit().revision == next(feed).revision


def test_pages_that_failed_do_not_end_in_silence(client):
    pages = client.query_pages("no query")
    for _ in range(2):
        with pytest.raises(AbreastError):
            next(pages)


def test_a_closed_client_keeps_a_repeat_in_doubt(url):
    with Client(url) as client:
        client.commit(writer="closed-till", seq=1)
    repeat = refusal(client.commit, writer="closed-till", seq=1, cluster=client.cluster)
    assert repeat.code == "unknown_outcome"
    assert refusal(client.commit, writer="closed-till", seq=2).code == "unavailable"


def test_a_repeat_with_an_invalid_key_is_not_in_doubt(client):
    client.commit()
    assert refusal(client.commit, writer="w", seq=-1, cluster=client.cluster).code == "bad_request"
    long = refusal(client.commit, writer="w" * 300, seq=1, cluster=client.cluster)
    assert long.code == "too_large"
