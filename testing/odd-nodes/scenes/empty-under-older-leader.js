// A new replica gets the requests before its first revision has arrived, so it can't know that its voter runs the last release.
// Its scene depends on timing.
const { run } = require("../../known-issues/lib");
const { emptyReplicaBehaves } = require("../lib/compare");

run(() => emptyReplicaBehaves({ isLeaderOlder: true }));
