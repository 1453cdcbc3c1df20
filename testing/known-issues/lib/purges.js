// A driver whose name must be erased, and a replica that misses the purge.
const { log, sleep } = require("./harness");
const { abreast, filesHolding } = require("./commands");
const { mustBeReady } = require("./nodes");
const { mustCommit } = require("./requests");

const ERASED_NAME = "a-name-to-erase";

const storeDriver = (n) => mustCommit(n, [{ put: ["Driver", 17], set: { name: ERASED_NAME } }]);

/** Deletes the driver, purges, and has the replica return. Gives whether the purge failed or the name is gone. */
async function purgeIsHonest(voter, replica, bringBack) {
  await mustCommit(voter, [{ delete: ["Driver", 17] }]);
  const { rc } = await abreast(voter, "purge", "--timeout", "8");
  bringBack();
  await mustBeReady(replica);
  await sleep(5000);
  const left = filesHolding(replica.data, ERASED_NAME);
  log("the replica is ready, and has the name in", left);
  return rc !== 0 || left.length === 0;
}

module.exports = { ERASED_NAME, storeDriver, purgeIsHonest };
