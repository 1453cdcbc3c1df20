# Python's commits applied out of the order of the calls

## Who found it

The tester of the client libraries, a model.

## How it showed

After `create_task(client.commit(a))` and `await client.commit(b)`, `a` overwrote `b`. Calls that reused one dictionary all stored its last contents.

## Cause

`commit` and `modify` were `async def`, so they took their place and their contents only when first run.

## Fix

They are plain functions that begin the call and return a coroutine. A call from another thread is copied and handed to the loop. Reads copy their members at the call, and so does JavaScript's `queryPages`, which had the same mistake.

## Test

`test_a_call_takes_its_order_and_contents_when_it_is_made`, and the first protocol case of `pages.json`.

## Cost

A commit whose coroutine is never awaited now applies, and a semaphore around the `await` alone no longer holds it back.
