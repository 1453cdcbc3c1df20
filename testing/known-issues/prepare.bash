#!/usr/bin/env bash
# Gets this checkout ready for the scripts. `run`, here, in ../old-disks and in ../odd-nodes, reads this file in its own folder.
. ../../tools/cli/src/dist/bin/find-jdk
export JAVA_HOME
../../abreast --version >/dev/null
for package in ../known-issues ../../clients/js; do
  [ -d "$package/node_modules" ] || npm --prefix "$package" ci --silent
done
