# A voter that got another's old IP address kept the cluster down

## Who found it
The tester that built a control room from the manual, a model.

## How it showed
All voters restarted at new addresses, and none was ready two minutes after the names were right.

## Cause
The wrong voter refused each request but kept the link, so the name was never looked up again. A follower's link to the leader's feed had
the same flaw.

## Fix
The dialler hangs up on that refusal, which works beside older releases too. A follower drops a feed link whose other end has not led for 3
s.

## Test
`TransportTest`, and `LivenessTest.aFollowerThatHasDialledTheWrongVoterLooksTheLeaderUpAgain`. In the script, all were ready 1.8 s after the
names were right.

## Cost
While names are wrong, each round of questions makes a new link. Not measured.
