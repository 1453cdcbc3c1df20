# An old only voter beat the majority through the feed

## Who found it
A tester of the fixes to replication, a model.

## How it showed
A cluster had grown from one voter to three. One voter was down, one was behind in applying, and the leader was put back to when it was
alone, and could not dial the others at first. The busy follower set its right data aside, and the old voter led for good without 20
acknowledged commits.

## Cause
The busy follower still took that address for the leader, and attached to it. The old voter counted itself as a majority of one, and told
the follower that it was outvoted. It also took the follower's epoch plus one, which destroyed the only evidence that it was old.

## Fix
- A follower [no longer learns of its leader behind its backlog](busy-follower-unseats-leader.md).
- A leader serves only followers that have been voters during its spell. Any other gets no commit through, no confirmation and no verdict,
  and its epoch is not taken. A first version served only the present voters. But a voter that has just been removed may be the only one that
  holds the newest epoch.
- A follower ignores a verdict from voters that it is not among, which protects it from an only voter of 0.3.0.
- A voter that finds an only voter outgrown sends it its own status, so that it gives way even if it can't dial back.

Giving way on a follower's higher epoch alone was rejected. A real only voter would then set the only copy aside on less evidence than
`GrowthCheck` asks for.

Still open, by reading: an old only voter of 0.3.0 takes the epoch of a follower that attaches before its election timeout, as after a pause.
The followers keep their data, but may then ask to be added to it.

## Test
`DivergenceTest.aLeaderThatTakesItselfForTheOnlyVoterNeitherOutvotesOthersNorTakesTheirEpoch` and
`aFollowerIsNotOutvotedByVotersThatItIsNotAmong`, and `LoneVoterTest.itIsToldThatItIsOutgrown` and `itGivesWayToAVoterThatItCannotAskBack`.

## Cost
A voter that is being added is served, and compared with the leader, only once it votes. No format changed.
