# With a minority down, restarts let a wrong clock set the time

## Who found it

A tester of the fixes to time, a model, saw it in the code. It was then reproduced on 0.5.0.

## How it showed

With one of three voters down, the other two were restarted in turn, one of them 20 s slow. A commit then applied 5 s past its deadline.
With two of five down, two that came back a day ahead moved revision time by a day.

## Cause

The time on which a majority last agreed was kept only in each process. A voter that started without a majority of right clocks never learned it.

## Fix

A voter's status now has that time, and a voter that knows none takes the first that it hears. It takes it only once, or the delays of messages would add up.

An earlier entry called this case undecidable, which holds only for the clocks alone. While a minority is down, the restart rules let a voter in only
if others have kept running, and after a full stop they wait for more than a bare majority. So a running voter is there to ask.
Storing the time on disk was rejected, since the monotonic clock does not outlast a reboot.

What is left can't be decided: a majority of all voters that is wrong alike, or no majority that has agreed at any time since all were down.

## Test

`VoterTest.votersThatRestartInTurnHandOnTheAgreedTime` and `ClusterClockTest.aVoterThatStartsGoesByTheFirstAgreementThatItHearsOf`.

## Cost

Eight optional bytes at the end of the status that voters exchange. Earlier releases ignore them and send none. Speed was not measured.
