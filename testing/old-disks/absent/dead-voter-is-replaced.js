// One of three voters is gone for good, and a replica is marked as a standby. Once that votes, the two other voters are killed, and start
// again with their old lists. One of them is on a disk from before the replacement, and the dead voter comes back too.
// Good: the standby takes the dead voter's place, commits go on after the restart, and none is lost.
const fs = require("node:fs");
const { cluster, jvm, log, mustBeReady, run, startNode, until } = require("../../known-issues/lib");
const { startWriter } = require("../lib/writer");

run(async () => {
  const java = jvm("512m", 2);
  const [dead, ...others] = await cluster({ voters: 3, java });
  const standby = startNode(3, [0, 1, 2], { java, args: ["--standby", "10"] });
  const voters = [...others, standby];
  const writer = startWriter(voters);
  await mustBeReady(standby);
  const [forgetful] = others;
  forgetful.signal("SIGSTOP");
  fs.cpSync(forgetful.data, `${forgetful.data}-old`, { recursive: true });
  forgetful.signal("SIGCONT");
  await dead.stop();

  const listOf = async (n) => (await n.status())?.voters?.toSorted().join();
  const wanted = voters.map((n) => n.at).join();
  const isReplaced = async () => (await Promise.all(voters.map(listOf))).every((l) => l === wanted);
  if (!(await until(isReplaced, 120000))) {
    log(voters.map((n) => n.tail()).join("\n\n"));
    return false;
  }
  await mustBeReady(voters);

  await Promise.all(others.map((n) => n.stop()));
  fs.rmSync(forgetful.data, { recursive: true });
  fs.renameSync(`${forgetful.data}-old`, forgetful.data);
  for (const n of [dead, ...others]) n.start();
  return (await writer.goesOn(90)) && (await writer.isKeptBy(voters)) && !(await dead.isReady());
});
