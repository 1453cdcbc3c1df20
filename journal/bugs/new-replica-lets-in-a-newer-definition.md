# A replica with an empty graph let a newer definition into an older cluster's log

## Who found it

The tester of the operator's tools and upgrades, a model.

## How it showed

During an upgrade, a definition with `types`, or a policy, went through a replica that was still copying the graph, or whose cluster had no commit. It halted every older voter at each start. If the older voter was down, the policy was stored at level 6, where named writes ignore it. The other way round, the replica of an idle cluster refused such definitions for good after the level had risen.

## Cause

The node checked the level of its own graph, and gave every definition an envelope of level 2. An empty graph has the newest level, and a replica learns of a rise only from a revision.

## Fix

The envelope names the level that the file needs, so the log refuses it, and the node's own check is gone. The level is added after the retry key's hash, so a resend through a node of 0.9.0 is still the same commit. From level 3 the log expects a `NamedRequest` after a key and a revision of definitions, so `whileDefinedAt` writes one.

A cluster may already hold a policy at level 6. An upgraded node now holds consoles' writes back with `overloaded` there, until the level rises.

## Test

`DefinerTest`, and `CommitEncoderTest.aConsolesWriteWaitsForALevelThatObeysTheStoredPolicies`.

## Cost

None that was measured. A refused definition now takes a log entry.
