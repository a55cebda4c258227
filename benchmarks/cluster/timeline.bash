# shellcheck shell=bash disable=SC2154
# Runs the timeline of a deployment for one process, and injects its faults. "control" sets the
# variables that processes.bash lists.

sleep_until() {
  sleep "$(awk -v due="$1" -v now="$EPOCHREALTIME" 'BEGIN { print (due > now ? due - now : 0) }')"
}

signal_process() {
  if is_running main; then kill -s "$1" "$(<"$logs/main.pid")"; fi
}

# Records the fault $1, which began at the Unix time $2 and ends now.
record_fault() {
  echo "{\"kind\":\"$1\",\"start\":$2,\"end\":$EPOCHREALTIME}" >>"$logs/faults.jsonl"
}

# $1 names the fault, and $2 is its duration in seconds.
pause_process() {
  local start=$EPOCHREALTIME
  signal_process STOP
  sleep "$2"
  signal_process CONT
  record_fault "$1" "$start"
}

# Pauses for 300 to 800 ms in every 5 s, for $1 seconds. Each process has its own offset.
pause_repeatedly() {
  local start=$((EPOCHSECONDS + 1)) offset=$((RANDOM % 4)).$((RANDOM % 10)) second
  for ((second = 0; second < $1; second += 5)); do
    sleep_until "$((start + second + ${offset%.*})).${offset#*.}"
    pause_process pauses "0.$((300 + RANDOM % 501))"
  done
}

# Starts the process again after $1 seconds. With the value "never", its data is deleted instead.
kill_process() {
  local start=$EPOCHREALTIME
  stop_daemon main KILL
  if [[ $1 == never ]]; then rm -rf "$data"; else sleep "$1" && start_process current; fi
  record_fault kill "$start"
}

run_outage() {
  local start=$EPOCHREALTIME
  stop_process
  sleep_until $((${start%.*} + $1))
  record_fault outage "$start"
  start_process current
}

# Annotates the driver's recording with the step of another process.
mark_step() {
  local processes=$1 step=$2 argument=${3:-}
  case $step in
    phase) [[ -f $logs/$(<"$logs/recorded-job")/marks.jsonl ]] || append_mark start "$argument" ;;
    kill | freeze | pauses) append_mark fault "$step $processes" ;;
    outage) append_mark outage_start warehouse && sleep "$argument" && append_mark outage_end warehouse ;;
  esac
}

# Runs the step $3, with its arguments, at the Unix time $1 if $2 selects this process.
run_step() {
  local due=$1 processes=$2
  shift 2
  # All coordinators decide before the fault, so that none of them is already the successor.
  sleep_until $((due - 1))
  if [[ $role == driver ]]; then sleep_until "$due" && mark_step "$processes" "$@" & fi
  if is_selected "$processes"; then
    sleep_until "$due"
    echo "$EPOCHREALTIME $*"
    case $1 in
      phase) ;;
      kill) kill_process "$2" ;;
      freeze) pause_process freeze "$2" ;;
      pauses) pause_repeatedly "$2" ;;
      outage) run_outage "$2" ;;
      *) action=$1 apply_action "${@:2}" ;;
    esac
  fi
  wait
}

# Runs the timeline from the Unix time $1, and returns when its last step has ended.
run_timeline() {
  local second processes step
  while read -r second processes step; do
    sleep_until $(($1 + second - 2))
    # shellcheck disable=SC2086
    run_step $(($1 + second)) "$processes" $step </dev/null &
  done < <(awk 'NF && $1 !~ /^#/' "$deployment/timeline")
  wait
}
