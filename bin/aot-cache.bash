# shellcheck shell=bash disable=SC2154
# Finds and creates the JVM's ahead-of-time cache. See journal/decisions/ahead-of-time-cache.md.
# The script that sources this file sets java_home, library_directory, options_directory and classpath.

readonly AOT_TRAINING_DELAY_S=60
readonly AOT_TRAINING_MIB=1536

# Sets aot_cache to the path of the cache, which may not exist, for a node with the JVM options $1.
# Fails if the user's JVM options control class data sharing.
locate_aot_cache() {
  [[ ! "${EPOCHLOG_JAVA_OPTS:-} ${JAVA_TOOL_OPTIONS:-} ${JDK_JAVA_OPTIONS:-}" =~ -XX:[+-]?(AOT|Shared|Archive)|-Xshare|-javaagent ]] ||
    return 1
  # ZGC needs a cache without compressed references.
  aot_variant=node
  if [[ $1 == *+UseZGC* || $1 == *few-cores.options* ]]; then aot_variant=few-cores; fi
  # Before 25.0.4 the JDK accepts the cache of replaced or moved jars (JDK-8377932), so the name has
  # to tell them apart.
  local checksum
  checksum=$(cd "$library_directory" &&
    { pwd && wc -c ./*.jar && cksum "$java_home/release" "$options_directory"/*.options epochlog-*.jar; } |
    cksum) || return 1
  aot_cache=$library_directory/$aot_variant-${checksum%% *}.aot
  if [[ ! -f $aot_cache && ! -w $library_directory ]]; then
    # systemd sets CACHE_DIRECTORY.
    aot_cache=${CACHE_DIRECTORY:-${XDG_CACHE_HOME:-${HOME:-}/.cache}/epochlog}/${aot_cache##*/}
  fi
}

# Creates aot_cache unless the JVM accepts the present one, or another process is creating it.
create_aot_cache() (
  directory=${aot_cache%/*}
  jvm=("$java_home/bin/java" "@$options_directory/common.options" "@$options_directory/node.options" -cp "$classpath")
  cached_jvm=("${jvm[@]}" "@$options_directory/$aot_variant.options")
  mkdir -p "$directory" || exit 1
  exec 9>"$directory/aot.lock" || exit 1
  if command -v flock >/dev/null; then flock 9; fi
  if [[ -f $aot_cache ]] && "${cached_jvm[@]}" "@$options_directory/aot-cache.options" -XX:AOTMode=on \
    "-XX:AOTCache=$aot_cache" -version >/dev/null 2>&1; then
    exit 0
  fi
  rm -f "$directory/$aot_variant"-*.aot*
  scratch=$(mktemp -d "${TMPDIR:-/tmp}/epochlog-training-XXXXXX") || exit 1
  trap 'rm -rf "$scratch" "$aot_cache.$$"' EXIT
  if ! {
    # With a small heap, the worker writes and merges runs.
    "${jvm[@]}" -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2 -Xmx640m "-Djava.io.tmpdir=$scratch" \
      io.epochlog.cli.cluster.TrainingRun "$scratch" \
      "${cached_jvm[@]}" -Xmx128m "-Djava.io.tmpdir=$scratch" -XX:AOTMode=record \
      "-XX:AOTConfiguration=$scratch/profile" io.epochlog.cli.cluster.TrainedWorker &&
      "${cached_jvm[@]}" -XX:AOTMode=create "-XX:AOTConfiguration=$scratch/profile" "-XX:AOTCache=$aot_cache.$$"
  } >"$directory/$aot_variant.log" 2>&1; then
    echo "epochlog: cannot create $aot_cache; see $directory/$aot_variant.log" >&2
    exit 1
  fi
  mv -f "$aot_cache.$$" "$aot_cache"
)

# Creates the cache at the lowest priority, once this process has run for a while and if memory is free.
schedule_aot_cache() {
  (
    for ((second = 0; second < AOT_TRAINING_DELAY_S; second++)); do
      kill -0 $$ && sleep 1 || exit 0
    done
    (($(get_free_memory_mib) >= AOT_TRAINING_MIB)) || exit 0
    echo 1000 >/proc/self/oom_score_adj
    renice -n 19 -p "$BASHPID" && create_aot_cache
  ) </dev/null >/dev/null 2>&1 &
}
