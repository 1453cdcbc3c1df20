// The leader of three is cut off until the others have excluded it. The partition then moves, so that it reaches only one of them.
// That one is killed, and starts on a disk from before the partition, once the partition has moved back. All links then heal.
// Good: the old leader and one other voter commit nothing while the third may still vouch for that one, and no commit is lost.
// Not in CI: AbsentVoterTest and the fault suite's crash-beside-absent cover its parts.
const fs = require("node:fs");
const { leader, mustBeReady, network, run, sleep, until } = require("../../known-issues/lib");
const { startWriter } = require("../lib/writer");

run(async () => {
  const net = await network(3);
  await mustBeReady(net.nodes.map((n) => n.start([0, 1, 2])));
  const cutOff = await leader(net.nodes);
  const [voucher, forgetful] = net.nodes.filter((n) => n !== cutOff);
  const writer = startWriter(net.nodes);
  forgetful.signal("SIGSTOP");
  fs.cpSync(forgetful.data, `${forgetful.data}-old`, { recursive: true });
  forgetful.signal("SIGCONT");

  net.set(net.linksOf(cutOff), { hold: true });
  for (const n of [voucher, forgetful])
    await until(async () => (await n.status())?.excluded_voter, 60000, "an exclusion");
  if (!(await writer.goesOn(60))) return false;

  net.set(net.linksOf(voucher), { hold: true });
  net.set([`${cutOff.i}>${forgetful.i}`, `${forgetful.i}>${cutOff.i}`], undefined);
  await sleep(1000);
  if (await writer.goesOn(15)) return false;

  await forgetful.stop();
  fs.rmSync(forgetful.data, { recursive: true });
  fs.renameSync(`${forgetful.data}-old`, forgetful.data);
  net.set(net.linksOf(cutOff), { hold: true });
  net.set([`${voucher.i}>${forgetful.i}`, `${forgetful.i}>${voucher.i}`], undefined);
  forgetful.start();
  if (!(await writer.goesOn(90))) return false;

  net.heal();
  return writer.isKeptBy(net.nodes);
});
