# The follower missed a migration that only turned the sign of zero

After a table was rewritten, the follower compared its rows with the graph's by the rule for keys, under which 0.0 equals -0.0. So it went on with the old value.
Values are now compared bit for bit, and only keys by that rule. `FollowSchemaTest` has the case.
