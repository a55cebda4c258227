# Measures what this process may use: the machine, or the limits of its container if they are lower.

count_cores() {
  local cores quota period
  cores=$(nproc 2>/dev/null || getconf _NPROCESSORS_ONLN)
  if read -r quota period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $quota != max ]] &&
    ((quota < cores * period)); then
    cores=$(((quota + period - 1) / period))
  fi
  echo "$cores"
}

get_memory_mib() {
  local kib=0 limit_bytes
  read -r _ kib _ 2>/dev/null </proc/meminfo || true
  if read -r limit_bytes 2>/dev/null </sys/fs/cgroup/memory.max && [[ $limit_bytes != max ]] &&
    ((limit_bytes / 1024 < kib)); then
    kib=$((limit_bytes / 1024))
  fi
  echo $((kib / 1024))
}

# Prints 0 where that is unknown.
get_free_memory_mib() {
  local kib limit_bytes
  kib=$(sed -n 's/^MemAvailable: *\([0-9]*\).*/\1/p' /proc/meminfo 2>/dev/null)
  if read -r limit_bytes 2>/dev/null </sys/fs/cgroup/memory.max && [[ $limit_bytes != max ]]; then
    # A node may grow to its heap and direct memory.
    limit_bytes=$((limit_bytes - (2 << 30)))
    kib=$((limit_bytes / 1024 < kib ? limit_bytes / 1024 : kib))
  fi
  echo $((kib / 1024))
}
