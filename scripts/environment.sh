# Sourced by the scripts of this repository. Defines `root`, and the functions that set up the
# conda-forge environment and build in it. They write only to standard error.

root=$(cd "$(dirname "${BASH_SOURCE[0]}")/.." && pwd -P)

fail() {
  echo "error: $*" >&2
  exit 1
}

# Prints how many jobs of $1 MiB each fit the cores and the available memory.
count_jobs() {
  local available_kib core_count job_count
  available_kib=$(sed -n 's/^MemAvailable: *\([0-9]*\) kB/\1/p' /proc/meminfo)
  core_count=$(nproc)
  job_count=$((available_kib / 1024 / $1))
  echo $((job_count < 1 ? 1 : job_count < core_count ? job_count : core_count))
}

# Runs a command while holding the lock build/$1.lock, which the command's children do not inherit.
run_locked() {
  mkdir -p "$root/build"
  local lock_path=$root/build/$1.lock
  shift
  { flock 9 && "$@" 9>&-; } 9>"$lock_path"
}

is_environment_current() {
  cmp -s "$root/environment.yml" "$root/.env/environment.yml"
}

install_environment() {
  is_environment_current && return
  local installer action=create log_path=$root/build/environment.log
  installer=$(type -P micromamba || type -P "${MAMBA_EXE:-mamba}" || type -P "${CONDA_EXE:-conda}") ||
    fail "buftree takes its compiler and libraries from conda-forge, which needs micromamba," \
      "mamba or conda on PATH. See https://mamba.readthedocs.io for how to install micromamba."
  if [[ -f $root/.env/environment.yml ]]; then
    action=update
  else
    # The remains of an interrupted installation.
    rm -rf "$root/.env"
  fi
  echo "Installing the packages of environment.yml in $root/.env" >&2
  # `conda env update` has no --yes.
  if ! CONDA_ALWAYS_YES=true MAMBA_ALWAYS_YES=true \
    "$installer" env "$action" --prefix "$root/.env" --file "$root/environment.yml" \
    >"$log_path" 2>&1 </dev/null; then
    tail -n 40 "$log_path" >&2
    fail "the installation failed; its log is $log_path"
  fi
  cp "$root/environment.yml" "$root/.env/environment.yml"
}

# Creates or updates .env if necessary, and puts its tools first on PATH.
activate_environment() {
  [[ $OSTYPE == linux* && $HOSTTYPE == x86_64 ]] || fail "buftree needs Linux on x86-64"
  is_environment_current || run_locked environment install_environment
  # Checkouts that link to one environment then share compiled objects.
  CONDA_PREFIX=$(realpath "$root/.env")
  export CONDA_PREFIX PATH=$CONDA_PREFIX/bin:$PATH
}

# Reads Ninja's output. Prints nothing unless something is compiled.
show_build_progress() {
  local line is_announced=
  while read -r line; do
    [[ $line =~ ^\[([0-9]+/[0-9]+)\]\ (Building|Linking) ]] || continue
    if [[ -t 2 ]]; then
      printf '\rBuilding the %s preset: %s' "$1" "${BASH_REMATCH[1]}" >&2
    elif [[ -z $is_announced ]]; then
      echo "Building the $1 preset" >&2
    fi
    is_announced=1
  done
  if [[ -t 2 && -n $is_announced ]]; then printf '\r\e[K' >&2; fi
}

run_build() {
  local preset=$1 log_path=$root/build/$1.log
  shift
  if ! (
    set -o pipefail
    cd "$root"
    # Flags for another toolchain would not suit this one.
    unset CFLAGS CPPFLAGS CXXFLAGS LDFLAGS
    # Lets checkouts at different paths share compiled objects.
    export CCACHE_BASEDIR=$root CCACHE_NOHASHDIR=1 NINJA_STATUS='[%f/%t] '
    # What ccache needs for a precompiled header. It does not recognize conda-forge's GCC by name,
    # and for an unknown compiler it compares the modification times of that header's sources.
    export CCACHE_COMPILERTYPE=gcc CCACHE_DEPEND=1 CCACHE_SLOPPINESS=pch_defines,time_macros
    {
      if [[ ! build/$preset/build.ninja -nt CMakePresets.json ||
        ! build/$preset/build.ninja -nt .env/environment.yml ]]; then
        cmake --preset "$preset" || exit
      fi
      ninja -C "build/$preset" -j "${BUFTREE_BUILD_JOBS:-$(count_jobs 1500)}" "$@"
    } 2>&1 </dev/null | tee "$log_path" | show_build_progress "$preset"
  ); then
    grep -v '^\[[0-9]*/[0-9]*\] ' "$log_path" | tail -n 60 >&2
    fail "the build failed; its log is $log_path"
  fi
}

# Runs the pytest suite tests/$1 with the options $2..., in a temporary directory of its own. After a
# failure, that keeps the failed tests' logs, histories and small files.
run_pytest() {
  local directory
  directory=$(mktemp -d -t "buftree-$1-XXXXXX")
  if TMPDIR=$directory python -m pytest -q --durations 25 --basetemp "$directory/tests" "${@:2}" \
    "$root/tests/$1"; then
    rm -rf "$directory"
    return
  fi
  find "$directory" -xdev -type f -size +256k ! -name '*.log' ! -name history.pickle -delete
  return 1
}

# Brings the targets $2... of the CMake preset $1 up to date.
build_preset() {
  run_locked "$1" run_build "$@"
}
