# shellcheck shell=bash
# Builds the benchmarks if needed, and runs the main class $1 with the remaining arguments.
set -euo pipefail

root=$(readlink -f "${BASH_SOURCE[0]}")
root=${root%/*/*}
java_home=$("$root/bin/find-jdk")
classpath_file=$root/benchmarks/target/classpath.txt

# shellcheck source=bin/build-checkout.bash
source "$root/bin/build-checkout.bash"
update_build benchmarks
exec "$java_home/bin/java" "@$root/cli/src/main/jvm/common.options" \
  -cp "$root/benchmarks/target/classes:$(<"$classpath_file")" \
  "$@"
