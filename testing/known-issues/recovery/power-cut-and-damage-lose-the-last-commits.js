// A lone voter loses power, and the last page of its log is damaged. The file that says where the log ends was never flushed, so the voter
// takes the damage for a torn write, and starts without those commits. Right: it stays down. CONTROL=1 has a kill in place of the power cut.
const fs = require("node:fs");
const {
  CONTROL,
  cluster,
  connect,
  dir,
  filesHolding,
  log,
  read,
  run,
  shim,
  sleep,
  until,
} = require("../lib");

const KEEPS_FLUSHED_END = `
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int fdatasync(int fd) {
  char link[64], path[4096] = {0}, bytes[4096];
  sprintf(link, "/proc/self/fd/%d", fd);
  if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/raft/end")) {
    int from = open(path, O_RDONLY), to = creat(DIR "/flushed-end", 0600);
    write(to, bytes, read(from, bytes, sizeof bytes));
    close(from), close(to);
  }
  return ((int (*)(int))dlsym(RTLD_NEXT, "fdatasync"))(fd);
}`;

run(async () => {
  const [n] = await cluster({ env: shim(KEEPS_FLUSHED_END) });
  const c = await connect();
  for (let id = 1; id <= 100; id++)
    await c.must([{ put: ["Payment", id], set: { note: `payment ${id}.` } }]);
  await sleep(3000);
  await n.stop();
  const raft = `${n.data}/raft`;
  if (!CONTROL) fs.copyFileSync(`${dir()}/flushed-end`, `${raft}/end`);
  const [segment] = filesHolding(raft, "payment 100.");
  const bytes = fs.readFileSync(`${raft}/${segment}`);
  fs.writeFileSync(`${raft}/${segment}`, bytes.fill(0, bytes.indexOf("payment 100.") & ~4095));

  n.start();
  await until(async () => !n.up || n.said().includes("damaged") || n.isReady(), 90000, "the start");
  log(n.tail(2));
  return (
    !(await n.isReady()) || (await read(n, "MATCH (p:Payment) RETURN count(p)")).rows[0][0] === 100
  );
});
