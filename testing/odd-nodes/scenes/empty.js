// A new replica gets the requests before its first revision has arrived, so its graph is empty.
// Its scene depends on timing.
const { run } = require("../../known-issues/lib");
const { emptyReplicaBehaves } = require("../lib/compare");

run(() => emptyReplicaBehaves({ isLeaderOlder: false }));
