// A lone voter whose clocks can be moved on by days. Needs gcc.
const fs = require("node:fs");
const { shim } = require("./disks");
const { writeFile } = require("./harness");
const { mustCommit } = require("./requests");
const { loneVoter } = require("./stress");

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

/** Gives the voter, and a function that lets hours pass while other writers go on. */
async function agingVoter() {
  const ahead = writeFile("ahead", "");
  const voter = await loneVoter("512m", { env: shim(CLOCKS_AHEAD) });

  async function commitAfter(seconds) {
    fs.appendFileSync(ahead, Buffer.alloc(seconds));
    await mustCommit(voter, [{ put: ["Truck", 1], add: { km: 1 } }]);
  }
  async function passHours(hours) {
    // While the cluster keeps an outcome, which is for 65 s, it counts at most a second for each log entry.
    for (let i = 0; i < 70; i++) await commitAfter(1);
    await commitAfter(hours * 3600);
  }
  return { voter, passHours };
}

module.exports = { agingVoter };
