#!/usr/bin/env bash
# make.sh NAME PROGRAM [LATER_PROGRAM] has an earlier release write the folder NAME, for the tests beside this one. It needs psql.
#
#   data.tar.gz   the cluster file and the three data folders, as SIGKILL left them
#   backup        a backup from just before that
#   *.answers     what that release answered to *.queries
#   early-backup, archive   with STREAMS=1, which needs format 9: a backup from halfway, and the commits since
#
# With REDO=1, which needs format 11, the nodes are killed straight after a last commit, which only their redo files have.
# With LATER_PROGRAM, the cluster is upgraded to that halfway. With BACKUP_ONLY=1 it uses only what 4d04225 had, and keeps no data folders.
# `git archive COMMIT | tar -x` and `go build ./cmd/tidewater` make a PROGRAM. These folders were made by:
#
#   BACKUP_ONLY=1 make.sh 4d04225 tidewater-4d04225
#   make.sh 0f3ed47 tidewater-0f3ed47
#   make.sh 099e3b7 tidewater-099e3b7
#   make.sh 0f3ed47-then-099e3b7 tidewater-0f3ed47 tidewater-099e3b7
#   STREAMS=1 make.sh 8a43593f tidewater-8a43593f
#   STREAMS=1 make.sh 54cd292a tidewater-54cd292a
#   STREAMS=1 REDO=1 make.sh 0e25f433 tidewater-0e25f433
set -euo pipefail
program=$(realpath "$2") later=$(realpath "${3:-$2}")
cd "$(dirname "$0")"
out=$1 lab=$(mktemp -d) kinds="tables objects"
[ -z "${BACKUP_ONLY:-}" ] || kinds=tables
[ -z "${STREAMS:-}" ] || kinds+=" streams"
trap '"$later" lab kill --dir "$lab" all; rm -rf "$lab"' EXIT
rm -rf "$out" && mkdir "$out"

url() { grep -o "\"$1\": \"[^\"]*" "$lab/lab.json" | cut -d'"' -f4 | sed -n "$2p"; }
sql() { PGTZ=UTC psql -X -q -At -v ON_ERROR_STOP=1 "$(url sql "$1")" "${@:2}"; }
record() { while read -r query; do echo "> $query" && sql 1 -c "$query"; done <"$1.queries" >"$out/$1.answers"; }

"$program" lab up --dir "$lab" --nodes-per-site 1 --rtt 2,2,2 --skew 0 >/dev/null
for kind in $kinds; do sql 1 -f "$kind.sql" >/dev/null; done
sleep 32 # The stores flush every 30 s.
"$program" lab down --dir "$lab"
"$later" lab up --dir "$lab" >/dev/null
if [ -n "${STREAMS:-}" ]; then
  mkdir "$out/archive"
  "$later" archive "$out/archive" --url "$(url http 1)" >"$lab/archiver.log" 2>&1 &
  archiver=$!
  until grep -qs 'has begun' "$lab/archiver.log"; do sleep 0.1; done
  "$later" backup "$out/early-backup" --url "$(url http 1)"
  sql 3 -f late-streams.sql
  record slots
fi
sql 2 -f late-tables.sql >/dev/null
if [ -z "${BACKUP_ONLY:-}" ]; then
  for node in 1 2 3; do sql $node -f late-objects.sql; done
  record history
  # This session is still open when the nodes are killed.
  sql 3 -c "CREATE TEMP TABLE scratch AS SELECT 1; SELECT pg_advisory_lock(7); NOTIFY news, 'old'" -c "\! touch $lab/held" -c "SELECT pg_sleep(60)" >/dev/null 2>&1 &
  until [ -e "$lab/held" ]; do sleep 0.1; done
fi
for kind in $kinds; do record "$kind"; done
"$later" backup "$out/backup" --url "$(url http 1)"
[ -z "${STREAMS:-}" ] || { kill $archiver && wait $archiver; }
if [ -n "${REDO:-}" ]; then
  pids=$(for node in 1 2 3; do cat "$(url pid_file $node)"; done | xargs)
  sql 1 -c "\\connect postgres" -c "CREATE TABLE last_words AS SELECT 'only in the redo file' AS note" -c "\! kill -KILL $pids"
fi
"$later" lab kill --dir "$lab" all
[ -n "${BACKUP_ONLY:-}" ] || tar -C "$lab" --sort=name --owner=0 --group=0 --numeric-owner -c cluster.toml {east,central,west}-1/data | gzip -9n >"$out/data.tar.gz"
