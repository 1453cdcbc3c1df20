# Groups were shed for a slow view that they shared

Six hundred consoles shared four views, which together took seconds to follow a commit. That kept one of the node's two cores busy, so it ended its newest groups until 100 were left, after 30 s.
The views were as slow as before. The node also took that effort for its capacity, so afterwards its limit rose by only 1% a second.

`Room` now counts how many different things the late groups wait for. With 50 or fewer it ends no group, and learns nothing of its capacity. It still refuses new groups while most are late.
`SharesTest.aBusyNodeEndsLateGroupsUnlessAllWaitForTheSameView` and `RoomTest.aSlowSharedViewLeavesNoLimitOnANodeWithIdleCores` check it.
