# shellcheck shell=bash disable=SC2154
# Starts and stops the processes of a deployment. "control" sets the variables: deployment, and for
# the selected process id, role, index, host, port, data and logs.

# Prints the field $2 of each process whose id matches the pattern $1. $2 is an awk expression.
list_processes() {
  awk "\$1 ~ /^($1)\$/ { print $2 }" "$deployment/processes"
}

# Runs a command in the background, in a process group of its own. $1 names its log and its pid file.
start_daemon() {
  if is_running "$1"; then return; fi
  setsid "${@:2}" >>"$logs/$1.log" 2>&1 </dev/null &
  echo $! >"$logs/$1.pid"
}

# A zombie has no environment, and a process that reuses the pid has another one.
is_running() {
  [[ -f $logs/$1.pid ]] && grep -qszx "RUN_PROCESS=$logs" "/proc/$(<"$logs/$1.pid")/environ"
}

# Sends the signal $2 to the daemon $1, and waits for its exit.
stop_daemon() {
  if is_running "$1"; then kill -s "$2" "$(<"$logs/$1.pid")"; fi
  while is_running "$1"; do sleep 0.1; done
}

# Ends the named daemons with their children.
stop_daemon_groups() {
  local name
  for name in "$@"; do
    if is_running "$name"; then kill -- "-$(<"$logs/$name.pid")"; fi
  done
}

# $1 is "current" or "previous".
start_node() {
  cp -a "$deployment/nodes/$id/." "$data"
  sed -i "s|^data_directory:.*|data_directory: $data/data|" "$data/node.yaml"
  start_daemon main "$deployment/$1/bin/epochlog" "$role" --config "$data/node.yaml"
}

start_broker() {
  local roles=broker listeners=PLAINTEXT://$LISTEN_HOST:$port
  if ((index == 0)); then roles+=,controller listeners+=,CONTROLLER://$LISTEN_HOST:$((port + 1)); fi
  # shellcheck disable=SC2016
  cat >"$data/server.properties" <<END
process.roles=$roles
node.id=$index
listeners=$listeners
advertised.listeners=PLAINTEXT://$host:$port$( ((index > 0)) || echo ",CONTROLLER://$host:$((port + 1))")
controller.listener.names=CONTROLLER
controller.quorum.voters=0@$(list_processes broker-0 '$2 ":" $3 + 1')
log.dirs=$data/log
log.retention.check.interval.ms=5000
END
  cat >"$data/logback.xml" <<END
<configuration>
  <appender name="out" class="ch.qos.logback.core.ConsoleAppender">
    <encoder><pattern>%d %level %logger{0} %msg%n</pattern></encoder>
  </appender>
  <root level="WARN"><appender-ref ref="out"/></root>
</configuration>
END
  local broker=("${java[@]}" "-Dlogback.configurationFile=$data/logback.xml"
    -cp "$deployment/current/lib/*:$deployment/current/lib/kafka-broker/*")
  "${broker[@]}" kafka.tools.StorageTool format --ignore-formatted \
    --cluster-id ZXBvY2hsb2ctYmVuY2gtMA --config "$data/server.properties" >>"$logs/main.log"
  start_daemon main "${broker[@]}" -Xmx2g kafka.Kafka "$data/server.properties"
}

run_postgres_tool() {
  local binaries
  binaries=$(printf '%s\n' /usr/lib/postgresql/*/bin | sort -V | tail -n 1)
  env -C / PGDATA="$data/data" setpriv --reuid postgres --regid postgres --init-groups \
    "$binaries/$1" "${@:2}"
}

start_postgres() {
  if [[ ! -d $data/data ]]; then
    install -d -o postgres -m 700 "$data/data"
    run_postgres_tool initdb --auth trust --locale C -E UTF8 >/dev/null
    echo 'host all all all trust' >>"$data/data/pg_hba.conf"
  fi
  run_postgres_tool pg_ctl start -o "-p $port -h $LISTEN_HOST -k '' \
    -c max_connections=200 -c shared_buffers=$SHARED_BUFFERS -c max_wal_size=2GB -c jit=off" \
    >>"$logs/main.log" 2>&1
}

start_process() {
  case $role in
    coordinator | blob | worker) start_node "$1" ;;
    broker) start_broker ;;
    postgres) start_postgres ;;
    valkey)
      start_daemon main "$deployment/valkey/bin/valkey-server" --bind "$LISTEN_HOST" --port "$port" \
        --dir "$data" --appendonly yes --save '' --protected-mode no --set-proc-title no
      ;;
    driver) start_daemon main "${tool[@]}" serve-registry ;;
  esac
}

stop_process() {
  if [[ $role != postgres ]]; then
    stop_daemon recorder TERM
    stop_daemon main TERM
  elif [[ -f $data/data/postmaster.pid ]]; then
    run_postgres_tool pg_ctl --silent --mode fast stop
  fi
}

# Prints the metric $2 of each process whose id matches the pattern $1.
read_metric() {
  # shellcheck disable=SC2016
  list_processes "$1" '"http://" $2 ":" $3 + 1 "/metrics"' |
    xargs curl --silent --noproxy '*' --max-time 5 | awk "/^$2[{ ]/ { printf \"%d\\n\", \$NF }"
}

# Succeeds if the node $1 has started after the Unix time $2 and is ready, and no blob lacks a replica.
is_upgraded() {
  local start_seconds
  start_seconds=$(read_metric "$1" process_start_time_seconds)
  # shellcheck disable=SC2016
  ((${start_seconds:-0} >= $2)) &&
    curl --silent --noproxy '*' --fail --max-time 5 --output /dev/null \
      "$(list_processes "$1" '"http://" $2 ":" $3 + 1 "/readyz"')" &&
    [[ $(read_metric 'coordinator-.*' epochlog_under_replicated_blobs) == 0 ]]
}

# Prints the ids of the nodes in the order of an upgrade: the leader follows the other coordinators.
# shellcheck disable=SC2016
list_upgrade_order() {
  local member
  for member in $(list_processes 'coordinator-.*' '$1'); do
    echo "$(read_metric "$member" epochlog_coordinator_leader) $member"
  done | sort | cut -d' ' -f2
  list_processes 'blob-.*' '$1'
  list_processes 'worker-.*' '$1'
}

# Restarts the node with the current release, once its predecessor has restarted after the time $1.
upgrade_node() {
  local predecessor
  predecessor=$(list_upgrade_order | awk -v id="$id" '$0 == id { print previous } { previous = $0 }')
  until ((EPOCHSECONDS >= $1)) && { [[ -z $predecessor ]] || is_upgraded "$predecessor" "$1"; }; do
    sleep 1
  done
  stop_process
  start_node current
}
