# The retry of a commit that had applied was refused after new definitions

## Who found it

The tester of the cluster under faults, a model.

## How it showed

A commit that used a name applied, its answer was lost, and the definitions changed. Its retry got `bad_query`, `bad_request` or `seq_reused`.

## Cause

The port refused a commit whose names it could not put in, without asking the log. A commit with a named guard was known by its content, with that guard's text put in.

## Fix

Such a commit now also carries a hash of the request as it was sent, and one of the claims that it used. The table of outcomes keeps them in a second record. If the port cannot put the names in, it logs a look-up that can never apply, and gives its own refusal only if that finds nothing. The old hash still matches, so a retry across the upgrade is known.

At first, claims were compared only under the same definitions. That was a bug: see [define-lets-other-claims-take-outcome.md](define-lets-other-claims-take-outcome.md).

## Test

`CommitEncoderTest.aRetryGetsItsFirstOutcomeWhateverItsNamesStandForNow`.

## Cost

It takes effect at feature level 3. A commit with names and a writer takes 17 more bytes in the log, and 40 more in the table of outcomes. One whose names are refused now takes a log entry. Speed was not measured.
