# After a stall, silences were broken in any order

A silence may last 940 ms, and a client leaves at 2 s. So after a stall of one second, some connections have only 60 ms left. They waited their turn among all the others, and a few consoles moved.

The first sweep after a stall now begins with the longest silences. `IdleTimersTest.afterAStallTheLongestSilencesAreBrokenFirst` checks it.

That helps only a node that gets its cores back at once. We stopped a node with 10,000 connections six times, on a crowded machine, and counted those that heard nothing for 2 s.
They were 757, 0, 153, 250, 0 and 0 before, and 0, 0, 0, 0, 1,091 and 122 after. Where there were none, the longest silence fell from between 1,965 and 1,996 ms to between 1,927 and 1,964.
More slack would take shorter silences, and so more `alive` messages.
