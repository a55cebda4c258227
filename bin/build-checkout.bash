# shellcheck shell=bash disable=SC2154
# Builds a checkout on first use. The script that sources this file sets root, java_home and
# classpath_file, which is the last file that the build writes.

# Succeeds if no source under the directory $1 has changed since the last complete build. Directories
# are compared too, because only their times show that a file was deleted.
is_build_current() {
  [[ -f $classpath_file && -z $(find "$1" -name .git -prune -o -name target -prune -o \
    \( -name pom.xml -o -path '*/src/main' -o -path '*/src/main/*' \) -newer "$classpath_file" \
    -print -quit) ]]
}

# protoc leaves the generated source of a removed message, which then no longer compiles.
delete_stale_generated_sources() {
  local module
  for module in "$root"/*/; do
    if [[ -d $module/target/protobuf-maven-plugin ]] && ! is_build_current "$module"; then
      rm -rf "$module"/target/{generated-sources,protobuf-maven-plugin}
    fi
  done
}

build_checkout() {
  if ! command -v mvn >/dev/null; then
    echo "epochlog: building a checkout needs Maven 3.8 or later, and mvn is not on PATH" >&2
    exit 1
  fi
  mkdir -p "$root/target"
  local log_file=$root/target/build.log
  (
    if command -v flock >/dev/null; then flock 9; fi
    if is_build_current "$root"; then exit 0; fi
    echo "epochlog: building; the log is $log_file" >&2
    delete_stale_generated_sources
    # Running nodes keep the old jars open, so they are unlinked and not overwritten.
    rm -rf "$classpath_file" "$root/cli/target/classpath" "$root/cli/target/lib"
    cd "$root"
    if ! JAVA_HOME=$java_home mvn --batch-mode --no-transfer-progress --threads 1C \
      --projects "$1" --also-make ${2:+"-P$2"} -Dquick -DskipTests package \
      >"$log_file" 2>&1 </dev/null; then
      grep -m 20 -F '[ERROR]' "$log_file" >&2 || true
      echo "epochlog: the build failed; see $log_file" >&2
      exit 1
    fi
  ) 9>"$root/target/build.lock"
}

# Builds the module $1, and the modules that it needs, unless the build is current. $2 is an
# optional Maven profile.
update_build() {
  is_build_current "$root" || build_checkout "$@"
}
