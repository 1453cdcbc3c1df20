# An early folder took the wrong voter's word

## Found by
A tester of disks, a model, in [the check on early folders](old-lone-voter-leads-alone.md), before any release had it.

## How it showed
The first two voters of five were put back one after the other, while the rest were down. Neither asked the operator, and they acknowledged a commit that was later lost.

Also, the founder of a pair waited for the operator in a rolling upgrade, if it had been killed and its `--voters` still named only itself.

## Cause
Any whole voter of the cluster counted as proof that the folder was current, even one whose log named five voters. The first of the pair then gave the same proof to the second.
And only the nodes of `--voters` were asked.

## Fix
Only a voter that names the same voters proves a folder current. If a longer log names other voters, one of a pair durably records that it is not whole, so it vouches for nobody until it has caught up.
It can't simply stay silent, since the other voters need its answer when all of them restart. The voters that the log names are now asked too.

Our first version left the second of the pair silent after the other three had returned, so the whole cluster waited for it. The script below showed that. One of a pair now also asks whoever speaks to it.

## Test
Three cases of `EarlyFolderTest` failed first: `oneThatHasHeardOfLaterVotersNeverVouchesForTheOtherOfItsPair`, `aCopyFromBeforeThePairProvesNothing` and `itAsksTheOtherOfItsPairThoughOnlyItsLogNamesThatOne`.
`testing/old-disks/grown/pair-is-put-back-in-turn.js` has the scene on real processes. `itLearnsOfLaterVotersFromOneThatSpeaksToIt` was written with its fix.

## Cost
Until it has caught up, such a voter counts like one that came back damaged, even if it had only lagged behind a change of the voters.
