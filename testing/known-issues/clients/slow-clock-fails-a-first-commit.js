// A client's very first commit goes to a replica of release 0.9.1 whose clock is a day slow, and is lost on the link. The client moves to a node with the
// right time. It takes the commit for a day old, and gives up with `unknown_outcome`.
// Good: the commit applies. CONTROL=1 has the client commit once before, and so learn the time of a revision.
// Its scene depends on timing.
const {
  CONTROL,
  jsClient,
  log,
  mustBeReady,
  proxy,
  release,
  run,
  sleep,
  startNode,
  until,
} = require("../lib");

const A_DAY_SLOW = {
  LD_PRELOAD: "/usr/lib/x86_64-linux-gnu/faketime/libfaketimeMT.so.1",
  FAKETIME: "-1d",
  FAKETIME_DONT_FAKE_MONOTONIC: "1",
  FAKETIME_FORCE_MONOTONIC_FIX: "0",
  FAKETIME_DISABLE_SHM: "1",
};

run(async () => {
  const { connect } = await jsClient();
  const launcher = release("0.9.1");
  const voter = startNode(0, [0], { launcher });
  const slow = startNode(1, [0], { env: A_DAY_SLOW, launcher });
  await mustBeReady(voter, slow);
  const front = proxy();
  front.to = slow.port;
  const client = connect(front.url, { followHints: false });
  const add = () => client.commit({ do: [{ put: ["Count", 1], add: { n: 1 } }] });
  await until(() => client.node, 60000, "the greeting");
  if (CONTROL) await add();
  front.beforeSending = () => new Promise(() => {});
  const outcome = add().then(
    () => "committed",
    (error) => error.code,
  );
  await sleep(600);
  front.to = voter.port;
  front.cut();
  front.beforeSending = undefined;
  log("the commit got", await outcome);
  client.close();
  return (await outcome) === "committed";
});
