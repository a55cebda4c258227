# shellcheck shell=bash disable=SC2034
# Runs the commands of bin/run-tests side by side, each with its own log file and cores.

readonly LOG_DIRECTORY=target/test-logs
rm -rf "$LOG_DIRECTORY"
mkdir -p "$LOG_DIRECTORY"

list_cores() {
  local range
  for range in $(sed -n 's/^Cpus_allowed_list://p' /proc/self/status | tr , ' '); do
    seq "${range%-*}" "${range#*-}"
  done
}

# The tests with wall-clock assertions get 3/8 of the cores. A small machine runs one suite at a time.
core_count=$(list_cores | wc -l)
all_cores=$(list_cores | paste -sd,)
if ((core_count >= 16)); then
  reserved_cores=$(cut -d, -f "1-$((core_count * 3 / 8))" <<<"$all_cores")
  shared_cores=${all_cores#"$reserved_cores",}
  max_running_count=$((core_count * 3 / 16))
else
  reserved_cores=$all_cores
  shared_cores=$all_cores
  max_running_count=1
fi

declare -A names_by_pid=() start_seconds_by_pid=()
failed_names=()

# Each suite is a process group, so that an interrupt also ends its test JVMs.
set -m
stop_suites() {
  local pid
  for pid in "${!names_by_pid[@]}"; do kill -- "-$pid" 2>/dev/null || true; done
}
trap stop_suites EXIT
trap 'exit 130' INT TERM

# Gives the reserved cores to the running suites, and to the later ones.
release_reserved_cores() {
  local group pid
  shared_cores=$all_cores
  ((max_running_count == 1)) || max_running_count=$((core_count / 4))
  for group in "${!names_by_pid[@]}"; do
    for pid in $(pgrep --pgroup "$group"); do
      taskset --all-tasks --pid --cpu-list "$all_cores" "$pid" &>/dev/null || true
    done
  done
}

report_suite() {
  local pid=$1 name=${names_by_pid[$1]} result=passed
  wait "$pid" || result=FAILED
  printf '%-18s %s in %d s\n' "$name" "$result" $((SECONDS - start_seconds_by_pid[$pid]))
  unset "names_by_pid[$pid]"
  if [[ $result == FAILED ]]; then
    failed_names+=("$name")
    grep -m 40 -A 3 -E '^\[(ERROR\]|WARNING\].*\.java)' "$LOG_DIRECTORY/$name.log" ||
      tail -n 40 "$LOG_DIRECTORY/$name.log"
  fi
  if [[ $name == wall-clock ]]; then
    release_reserved_cores
    start_suites_on_released_cores
  fi
}

# Waits until fewer than $1 suites run.
wait_for_running_count_below() {
  local pid
  while ((${#names_by_pid[@]} >= $1)); do
    sleep 0.2
    for pid in "${!names_by_pid[@]}"; do
      # A report may wait for capacity, and so report other suites.
      if [[ -v names_by_pid[$pid] ]] && ! kill -0 "$pid" 2>/dev/null; then report_suite "$pid"; fi
    done
  done
}

# Runs a command as the suite $1 on the cores in the variable $2, as soon as there is capacity.
start_suite() {
  wait_for_running_count_below "$max_running_count"
  taskset --cpu-list "${!2}" "${@:3}" >"$LOG_DIRECTORY/$1.log" 2>&1 </dev/null &
  names_by_pid[$!]=$1
  start_seconds_by_pid[$!]=$SECONDS
}

# Waits for all suites, and fails if one has failed.
wait_for_suites() {
  wait_for_running_count_below 1
  if ((${#failed_names[@]} > 0)); then
    echo "failed suites: ${failed_names[*]}; their logs are in $LOG_DIRECTORY"
    return 1
  fi
}

# Sums the closing lines of Surefire and Failsafe.
print_test_counts() {
  echo "finished in $SECONDS s"
  awk -F '[:,] ' '/Tests run: .*Skipped: [0-9]+$/ { total += $2; failed += $4 + $6; skipped += $8 }
    END { printf "%d passed, %d failed, %d skipped\n", total - failed - skipped, failed, skipped }' \
    "$LOG_DIRECTORY"/*.log
}
