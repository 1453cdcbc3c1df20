# The tools that build and test the Python client, on the oldest Python that it supports.
channels: [conda-forge]
dependencies:
  - python=3.11
  - pip=26.2.1
  - flit-core=4.0.2
  - mypy=2.3.0
  - pytest=9.1.1
  - python-build=1.6.1
  - ruff=0.16.9
  - websockets=16.0
