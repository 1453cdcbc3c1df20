#!/usr/bin/env bash
# Runs jobs side by side, each on cores of its own and with a log of its own. ./test reads this file.

logs=target/test-logs
declare -A cores_of=() pool_of=() command_of=() cores_held=() name_of=() began=()
all_jobs=()
failed_jobs=()
# How JUnit, Vitest, pytest, the audit and the scripts of the known issues begin to tell of a failure.
failure='<<< (FAILURE|ERROR)!|^ ?(FAIL|FAILED|BREACH|BLIND|unseen|UNEXPECTED:) '

# The cores that this process may use, but no more than one for each 2 GiB of memory.
free_cores=()
for range in $(taskset -cp $$ | sed 's/.*: //; y/,/ /'); do
  mapfile -t -O ${#free_cores[@]} free_cores < <(seq "${range%-*}" "${range#*-}")
done
gibibytes=$(awk '/^MemTotal/ { print int($2 / 2^20) }' /proc/meminfo)
free_cores=("${free_cores[@]:0:(gibibytes > 4 ? gibibytes / 2 : 2)}")
machine_cores=${#free_cores[@]}
# The same cores, as they are handed out a second time to the jobs with a low priority.
# shellcheck disable=SC2034 # it is read through its name
idle_cores=("${free_cores[@]}")

# job NAME CORES COMMAND declares a job. On a machine with fewer cores, it gets all of them.
job() {
  all_jobs+=("$1")
  cores_of[$1]=$(($2 < machine_cores ? $2 : machine_cores))
  command_of[$1]=$3
  pool_of[$1]=free_cores
}

# low_priority NAME... has jobs that only compute use the time that the others leave idle, if there is memory for both.
low_priority() {
  local name
  ((gibibytes >= 3 * machine_cores)) || return 0
  for name; do pool_of[$name]=idle_cores; done
}

has_cores() {
  local -n pool=${pool_of[$1]}
  [ "${cores_of[$1]}" -le ${#pool[@]} ]
}

say() { printf '%2d:%02d %s\n' $((SECONDS / 60)) $((SECONDS % 60)) "$*"; }

# Runs a job's command, and passes on each failed test while the others still run.
run_logged() {
  local log=$logs/$1.log pid
  : >"$log"
  (
    TIMEFORMAT='This job took %0R s, and %0U s of user and %0S s of system time.'
    time { eval "${command_of[$1]}"; }
  ) >>"$log" 2>&1 &
  pid=$!
  tail -n +1 -f -s 0.2 --pid=$pid "$log" |
    sed -nuE "/$failure/ s|.*|      FAILING in $log: &|p"
  wait $pid
}

start_job() {
  local -n pool=${pool_of[$1]}
  local cores=("${pool[@]:0:${cores_of[$1]}}") list
  pool=("${pool[@]:${#cores[@]}}")
  list=$(IFS=, && echo "${cores[*]}")
  # Job control gives it a process group, and leaves it the signals that tests send.
  set -m
  (
    if [ "${pool_of[$1]}" = free_cores ]; then
      taskset -cp "$list" $BASHPID >/dev/null
    else
      # It runs wherever a core is idle, and tells its JVMs how many to use.
      renice --priority 19 $BASHPID >/dev/null || true
    fi
    set +m
    run_logged "$1"
  ) </dev/null &
  set +m
  name_of[$!]=$1
  cores_held[$1]=${cores[*]}
  began[$1]=$SECONDS
  say "started $1 on ${#cores[@]} of $machine_cores cores"
}

finish_job() {
  local pid=$1 status=0
  wait "$pid" || status=$?
  local name=${name_of[$pid]} cores
  unset "name_of[$pid]"
  read -ra cores <<<"${cores_held[$name]}"
  # shellcheck disable=SC2178 # it names an array
  local -n pool=${pool_of[$name]}
  pool+=("${cores[@]}")
  local log=$logs/$name.log seconds=$((SECONDS - ${began[$name]}))
  if [ $status = 0 ]; then
    say "passed  $name in $seconds s"
    grep -E 'Tests run:.*Skipped: [0-9]+$' "$log" || true
  else
    failed_jobs+=("$name")
    say "FAILED  $name in $seconds s, with status $status. The end of $log:"
    tail -n 80 "$log" | cut -c 1-400
  fi
}

# Starts each job, in the order given, as soon as there are cores for it. Returns once all have ended.
run_jobs() {
  local waiting=("$@") index pid
  while [ $((${#waiting[@]} + ${#name_of[@]})) -gt 0 ]; do
    for index in "${!waiting[@]}"; do
      if has_cores "${waiting[index]}"; then
        start_job "${waiting[index]}"
        unset "waiting[index]"
      fi
    done
    # Unlike wait -n, this can't miss a job that ended while another was being reported.
    sleep 0.2
    for pid in "${!name_of[@]}"; do
      kill -0 "$pid" 2>/dev/null || finish_job "$pid"
    done
  done
}

# Says again why a job failed, for a reader who has only the end of the output.
recall_failure() {
  local log=$logs/$1.log
  say "FAILED  $1: see $log, and run it again with ./test $1"
  { grep -E -m 4 -A 3 "$failure" "$log" || tail -n 16 "$log"; } | cut -c 1-240
}

stop_jobs() {
  for pid in "${!name_of[@]}"; do kill -- "-$pid" 2>/dev/null || true; done
}
trap stop_jobs EXIT
trap 'exit 130' INT
