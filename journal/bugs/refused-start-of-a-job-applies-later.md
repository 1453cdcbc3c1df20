# A commit that was refused for an existing job applied later

## Who found it

The tester of jobs, a model, by reading. It was never released.

## How it showed

A commit with a `writer` checked that a job was absent, and got `guard_failed`. The job ended, and a second copy of that commit applied. A proxy that holds back a first attempt would do that behind the client's back.

## Cause

A refusal for a wrong token is not remembered, on the ground that tokens never come back. The empty token, which asks for no job, does. The test also compared each check with the jobs from before the commit, so it forgot a guard's refusal if an earlier step had put the job.

## Fix

Only a job's own refusal, of a commit that names a real token which its job lacks, goes unremembered.

## Test

`JobsTest`: `aCommitThatAskedForNoJobStaysRefusedOnceTheJobHasEnded` and `aGuardsRefusalIsFinalInACommitThatStartsItsOwnJob`.
