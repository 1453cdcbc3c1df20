// No disk is put back and nobody leads alone. Replica 3's disk is nearly full from revision 10 on: it serves, but only small writes succeed. Replica 4 saves all 310
// commits, and is stopped. The cluster grows from one voter to two, and replica 3 stores the new epoch. The voters' disks are lost.
// Step 3 of "A majority is lost" leaves out replica 4, so the new cluster starts at revision 10. Needs gcc.
// Good: the folder with all commits is chosen. CONTROL=1: the cluster does not grow.
// Depends on timing.
const { run, log, E, ready, connect, sleep, fs, cp } = require("../lib/harness");
const { node, cli, dir } = require("../lib/operator");
const must = async (n) => {
  if (!(await ready(n))) throw Error(n.tail());
};
const SHIM = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t count, off64_t at) {
  if (count > 4096 && !access(DIR "/tight", F_OK)) return errno = ENOSPC, -1;
  return ((ssize_t (*)(int, const void *, size_t, off64_t))dlsym(RTLD_NEXT, "pwrite64"))(fd, from, count, at);
}`;
const copy = (from, to) => cp.execFileSync("cp", ["-a", from, to]);
// Steps 2 to 4 of "A majority is lost". Returns the chosen folder and its revision.
const choose = async (folders) => {
  let seen = [];
  for (const data of folders) {
    copy(data, `${data}-copy`);
    const { text, rc } = await cli("recover", "--data", `${data}-copy`);
    if (rc) {
      log(`step 2, ${data}: ${text}`);
      continue;
    }
    const [, revision, term, commit] =
      /at revision (\d+)\. Its last term was (\d+), and its last confirmed commit is (\S+)\./.exec(
        text,
      );
    const [, epoch, last] = /Its epoch is (\d+), and its last commit is (\S+)\./.exec(text) ?? [
      0, 0,
    ];
    seen.push({ data, revision: +revision, term: +term, commit, epoch: +epoch, last });
    log("step 2", seen.at(-1), text.match(/.*left out.*/gi) ?? "");
  }
  let k = 0;
  for (const s of seen)
    for (const o of seen.filter((o) => s.epoch % 2 === 1 && o.epoch > s.epoch)) {
      copy(s.data, `${s.data}-against-${++k}`);
      const r = await cli("recover", "--data", `${s.data}-against-${k}`, "--holding", o.last);
      log(`step 3: exit ${r.rc}: ${r.text.slice(0, 330)}`);
      if (r.rc) s.isOut = true;
    }
  const top = Math.max(...seen.map((s) => s.revision));
  seen = seen.filter((s) => !s.isOut);
  const holding = seen.map((s) => s.commit).sort((x, y) => parseInt(y, 10) - parseInt(x, 10))[0];
  for (const s of seen.sort((x, y) => y.term - x.term || y.revision - x.revision)) {
    const { rc } = await cli("recover", "--data", s.data, "--holding", holding);
    log(`step 4, ${s.data}: exit ${rc}; revision ${s.revision}, the highest of any is ${top}`);
    if (!rc) return { ...s, top };
  }
};
run(async () => {
  const shim = `${dir()}/shim.so`;
  cp.execFileSync("gcc", ["-shared", "-fPIC", `-DDIR="${dir()}"`, "-o", shim, "-xc", "-"], {
    input: SHIM,
  });
  const [a, best] = [node(0, [0]), node(4, [0])];
  process.env.LD_PRELOAD = shim;
  const behind = node(3, [0]);
  delete process.env.LD_PRELOAD;
  for (const n of [a, behind, best]) await must(n);
  const c = await connect(a.port);
  for (let i = 0; i < 10; i++) await c.must([{ put: ["Payment", i] }]);
  await sleep(1500);
  fs.writeFileSync(`${dir()}/tight`, "");
  for (let i = 0; i < 300; i++)
    await c.must([
      { put: ["Payment", 10 + i] },
      { put: ["Note", i % 10], set: { text: `${i}`.padEnd(300000, "a") } },
    ]);
  await sleep(2500);
  await best.stop("SIGTERM");
  const all = [a, behind];
  if (!E("CONTROL", 0)) {
    const b = node(1, [0, 1]);
    all.push(b);
    let added;
    for (let k = 0; k < 10 && added?.rc !== 0; k++)
      added = await cli("voters", "add", b.at, "--url", a.url);
    if (added.rc) throw Error(added.text);
    await must(b);
  }
  await sleep(2000);
  await Promise.all(all.map((n) => n.stop()));
  const chosen = await choose([behind.data, best.data]);
  return chosen.revision === chosen.top;
});
