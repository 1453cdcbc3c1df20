// A caller of the raw protocol gives a commit no deadline. It is held up on its way, and sent again with the same writer and seq.
// Two days later the first copy arrives.
// The cluster has forgotten the writer by then, so it applies that copy too. The script stands in for the proxy that held it.
// Good: it applies once. CONTROL=1 gives it the deadline that the clients would. Needs gcc.
// Its scene depends on timing.
const fs = require("node:fs");
const {
  commit,
  CONTROL,
  log,
  loneVoter,
  mustCommit,
  read,
  run,
  settle,
  shim,
  writeFile,
} = require("../lib");

// The clocks are a second ahead for each byte of the file `ahead`. Writers age by the monotonic clock, so that moves too.
// The JVM computes the ends of its waits from it, so those are moved back.
const CLOCKS_AHEAD = `#define _GNU_SOURCE
#include <dlfcn.h>
#include <pthread.h>
#include <sys/stat.h>
static long seconds_ahead() {
  struct stat file;
  return stat(DIR "/ahead", &file) ? 0 : file.st_size; }
int clock_gettime(clockid_t clock, struct timespec *time) {
  static typeof(clock_gettime) *real;
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int result = real(clock, time);
  if (clock == CLOCK_MONOTONIC || clock == CLOCK_REALTIME) time->tv_sec += seconds_ahead();
  return result; }
int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *lock, const struct timespec *end) {
  static typeof(pthread_cond_timedwait) *real;
  if (!real) real = dlvsym(RTLD_NEXT, __func__, "GLIBC_2.3.2") ?: dlsym(RTLD_NEXT, __func__);
  return real(condition, lock, &(struct timespec) {end->tv_sec - seconds_ahead(), end->tv_nsec}); }`;

const key = { writer: "till", seq: 1, ...(CONTROL && { deadline: Date.now() + 20 * 3600_000 }) };
const pay = (n) => settle(() => commit(n, [{ put: ["Account", 1], add: { paid: 1 } }], key));

run(async () => {
  const ahead = writeFile("ahead", "");
  const voter = await loneVoter("512m", { env: shim(CLOCKS_AHEAD) });
  const resent = await pay(voter);
  if (resent.code) throw Error(JSON.stringify(resent));

  async function commitAfter(seconds) {
    fs.appendFileSync(ahead, Buffer.alloc(seconds));
    await mustCommit(voter, [{ put: ["Truck", 1], add: { km: 1 } }]);
  }
  // While the cluster keeps an outcome, which is for 65 s, it counts at most a second for each log entry.
  for (let i = 0; i < 70; i++) await commitAfter(1);
  await commitAfter(48 * 3600);

  log("the first copy got", await pay(voter));
  const [[times]] = (await read(voter, "MATCH (a:Account) RETURN a.paid")).rows;
  log(`the commit applied ${times} times`);
  return times === 1;
});
