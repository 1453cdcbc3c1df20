// A replica of an earlier release tells clients only its own clock, which is a day slow. It is killed with commits in flight, and its client moves to the voter.
// By the two nodes' clocks a day has passed, so the client fails the commits with unknown_outcome.
// Good: they are sent again and commit. CONTROL=1 has a right clock. Needs faketime.
const {
  CONTROL,
  jsClient,
  list,
  log,
  mustBeReady,
  proxy,
  release,
  run,
  sleep,
  startNode,
  tally,
} = require("../lib");

run(async () => {
  const { connect } = await jsClient();
  const env = {
    LD_PRELOAD: "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
    FAKETIME: CONTROL ? "+0d" : "-1d",
    FAKETIME_DONT_FAKE_MONOTONIC: "1",
    FAKETIME_FORCE_MONOTONIC_FIX: "0",
    FAKETIME_DISABLE_SHM: "1",
  };
  const [voter, replica] = [
    startNode(0, [0], { launcher: release("0.9.0") }),
    startNode(1, [0], { env, launcher: release("0.9.0") }),
  ];
  await mustBeReady(voter, replica);
  const front = proxy(replica.port);
  const client = connect(front.url, { followHints: false });
  const add = () =>
    client.commit({ do: [{ put: ["Count", 1], add: { n: 1 } }] }).catch((error) => error);
  await add();
  front.to = voter.port;
  replica.signal("SIGSTOP");
  const sent = list(20, add);
  await sleep(100);
  await replica.stop();
  const answers = await Promise.all(sent);
  log(tally(answers), answers[0].message ?? "", "and then", tally([await add()]));
  return answers.every(({ code }) => !code);
});
