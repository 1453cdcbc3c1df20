# The read that the manual advised after `outcome_forgotten` could be too early

## Who found it
The tester of the fixes to replication, a model.

## How it showed
A call of a named write was held up on its link. The name was dropped, so the repeat got `outcome_forgotten`, and a read showed nothing. The name was defined again, and the first copy applied.

## Cause
The clients give that code for any lasting refusal of a commit in doubt, also one that a node gave without the log. Such a refusal does not stop an earlier attempt.

## Fix
Only the advice changed. It now says that the read is final once the commit's `deadline` has passed.

## Test
The tester's script, with a deadline and a read after it, was run once by hand, and the first copy did not apply. There is no test of its own.

## Cost
A caller that gave no deadline still has no moment at which the read is sure.

## A second try at the advice

The tester of this change, a model, showed that a read after the deadline is not final either. A commit that was logged in time can wait on slow links, and reads don't wait for it.
The manual now asks for another commit whose `time` is past the deadline. Whatever was logged before that one is then applied or dropped, and whatever comes after it has expired.

## The fix

The clients now [use up the key](../late-attempts.md#using-up-a-key) before they give `outcome_forgotten`. The protocol case "a second call that is refused for good uses up the key" and `LateAttemptsTest` cover it.
A client whose subject has changed can't reach the first subject's writers, so there only the deadline ends the doubt. That stays a known issue.
