# shellcheck shell=bash
# Builds the benchmarks if needed, and runs the main class $1 with the remaining arguments.
set -euo pipefail

root=$(readlink -f "${BASH_SOURCE[0]}")
root=${root%/*/*}
java_home=$("$root/bin/find-jdk")
module=${BENCHMARK_MODULE:-benchmarks}
classpath_file=$root/$module/target/classpath.txt

# shellcheck source=bin/build-checkout.bash
source "$root/bin/build-checkout.bash"
update_build "$module" "${BENCHMARK_PROFILE:-}"
exec "$java_home/bin/java" "@$root/cli/src/main/jvm/common.options" \
  -cp "$root/$module/target/classes:$(<"$classpath_file")" \
  "$@"
