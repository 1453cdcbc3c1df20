# A Python client whose loop had ended kept its old rows live

## Who found it

The tester of the client libraries, a model.

## How it showed

In a later `asyncio.run`, `group.sync()` gave old rows with `live` true, and the status was `connected`.

## Cause

Only the loop could mark a state stale.

## Fix

The reader checks: a state is stale if the loop isn't running, or the connection has been silent for 2 s. A call raises `RuntimeError` if the loop is closed, or comes from another loop while it is stopped. Reporting the socket's cancellation would have missed a loop that is only stopped or blocked.

## Test

`test_a_client_whose_loop_has_ended_is_stale_and_refuses_calls`.

## Cost

`group.state` is stale between two calls of `run_until_complete`.
