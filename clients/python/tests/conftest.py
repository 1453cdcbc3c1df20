import os
import subprocess
from contextlib import contextmanager
from pathlib import Path

import pytest

from abreast import Client

ROOT = Path(__file__).parents[3]
ABREAST = os.environ.get("ABREAST", ROOT / "abreast")


@contextmanager
def running(*arguments):
    """Runs the abreast command until the block ends."""
    environment = os.environ | {"ABREAST_JAVA_OPTS": "-Xmx768m"}
    command = [ABREAST, *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        try:
            yield process
        finally:
            process.terminate()


@pytest.fixture(scope="module")
def url():
    with running("sandbox") as sandbox:
        yield sandbox.stdout.readline().strip()


@pytest.fixture
def client(url):
    with Client(url) as client:
        yield client
