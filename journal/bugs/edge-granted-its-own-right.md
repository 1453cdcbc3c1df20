# An edge granted the right that its policy asked for

## Who found it

The tester of the policies, a model, before the release of 0.10.0.

## How it showed

The `writable` condition of `MEMBER` said that the caller must be an admin of the team. A console that was none created its own edge with `admin: true`, and the commit applied.
A guest could also set that property on an edge that it was allowed to edit.

## Cause

An element's new state was tested only in the graph after the commit. The condition's pattern found the edge itself there.

## Fix

A linked edge whose condition has a pattern is tested once more, with its new properties, in the graph before the commit. Hiding just that edge from the later graph would have let two new edges vouch for each other.
So a commit can no longer use, for an edge between existing vertices, a right that it gains by its own changes.

## What stayed

An edge at a new vertex is exempt, since the edge to a new team's first admin has nothing else to vouch for it, and the graph doesn't tell a new team from a new user.
Vertices are exempt too, or one commit could not create a team and its first job. [A later fix](write-vouched-for-itself.md) closed both.

## Test

The cases of `IN` and `PINS` in `WritePoliciesTest`.
