// A writer that goes on through faults, and the check that nothing acknowledged is lost or doubled.
const { commit, log, mustBeReady, read, sleep, until, within } = require("../../known-issues/lib");

/** Commits through any node that is up, and sends each commit again until it is acknowledged. */
function startWriter(nodes) {
  const revisions = [];
  let isStopped = false;
  const writing = (async () => {
    for (let turn = 0, seq = 1; !isStopped || seq > revisions.length; await sleep(20)) {
      seq = revisions.length + 1;
      const changes = [{ put: ["Payment", seq] }, { put: ["Sum", 0], add: { n: 1 } }];
      const sent = commit(nodes[turn % nodes.length], changes, { writer: "w", seq });
      const answer = await within(
        3,
        sent.catch(() => ({})),
      );
      if (answer.revision) revisions.push(answer.revision);
      else turn++;
    }
  })();
  return {
    /** Whether two more commits are acknowledged in this time. The first may have been on its way. */
    async goesOn(seconds) {
      const before = revisions.length;
      const isAlive = await until(() => revisions.length > before + 1, seconds * 1000);
      log(isAlive ? "commits go on" : `no commit in ${seconds} s`);
      return !!isAlive;
    },
    /** Stops, and says whether each of these nodes has every commit once. */
    async isKeptBy(some) {
      isStopped = true;
      await writing;
      await mustBeReady(some);
      const query = "MATCH (s:Sum) RETURN COUNT { (:Payment) }, s.n";
      const counts = await Promise.all(some.map(async (n) => `${(await read(n, query)).rows}`));
      log(`${revisions.length} commits were acknowledged, and the nodes count`, counts);
      return (
        counts.every((count) => count === `${revisions.length},${revisions.length}`) &&
        revisions.every((revision, i) => i === 0 || revision > revisions[i - 1])
      );
    },
  };
}

module.exports = { startWriter };
