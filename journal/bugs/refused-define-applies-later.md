# A command reported a refusal, though an earlier attempt could still apply

## Who found it
The tester who checked a record under faults, a model, left it as a lead from reading. The fixer of the log, also a model, followed it up.

## How it showed
A node refuses some requests without the log: a file of definitions that doesn't fit, an unknown name, a token that has expired. The log doesn't remember those, so another attempt with the same key can apply.

Both libraries already report `unknown_outcome` in that case, and a node gives none of the codes that they take as final. The exception is `guard_failed` for `Abreast-Unchanged-Since`, which every attempt with that header gets from then on.

But `abreast define`, and the requests that `restore` and `import` send over HTTP, passed on the second node's refusal after the first had been silent.
The first may accept what the second refuses, if it runs another release or has checked the token earlier. We showed this only with a stand-in for the nodes.

## Cause
The command's HTTP client had its own rule, by which every lasting refusal was final.

## Fix
It shares the Java client's rule, `Failure.settlesEveryAttempt`, and otherwise reports `unknown_outcome` with what each node said. The protocol's page now lists the final codes, for those who write a client.

Having the log remember a node's refusals was turned down. A request that can't be decoded or has no valid token must never reach the log, so clients would need the rule anyway.
And a caller that defines a missing name and tries again, which works today, would get the old refusal.

## Test
`ConnectionOptionsTest.onlyTheLogsRefusalEndsTheDoubtAboutAnUnansweredWrite` failed without the fix.

## Cost
A faulty file gets exit code 4 in place of 2 if the first `--url` was silent. The message still names the fault.
