# `sys.exit()` in a listener froze the blocking Python client

## Who found it

The tester of scenes from other people's bug reports, a model.

## How it showed

The client's thread ended in silence. Its groups stayed live, and every call waited for ever. A token function could do the same.

## Cause

asyncio lets `SystemExit` out of the loop, and the client caught only `Exception`.

## Fix

On its own thread the client logs whatever the caller's code raises, and goes on. In the caller's own loop, an exit still ends that loop.

## Test

`test_an_exit_in_the_callers_code_leaves_the_client_running`.

## Cost

None.
