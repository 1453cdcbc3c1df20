# Modifies that piled up left their group looking live

## Who found it

The audit, on a busy machine.

## How it showed

A group with a costly member got a modify about every second. One was answered after 5 s, with no `lagging` notice in the first 4.

## Cause

Modifies are tried one at a time, and each waits for an advance of the group's slowest member. Those took just under a second, so the rows never lagged, while the queue grew.

## Fix

A modify that came while another was unanswered counts as lag once it has waited for 2.5 s. One slow modify alone does not, since the old members stay exact and fresh meanwhile.
The node still serves a queue one modify at a time. To merge them there would change which refusal means which modify, and was not tried.

## Test

`IsolationTest.aGroupWhoseModifiesPileUpSaysThatItLags`.

## Cost

One small object for each modify.
