# shellcheck shell=bash disable=SC2154
# Sourced by scripts/test after toolchain.sh, in the repository root. Installs what only tests need.

install_test_tools() {
  local packages=(python=3.13 pandas pandas-stubs pip setuptools mypy ruff shellcheck biome=2.4
    r-base r-curl r-jsonlite r-survival r-lintr r-styler)
  local stamp=.toolchain/test/packages.txt
  if [ "$(cat $stamp 2>/dev/null)" != "${packages[*]}" ]; then
    rm -rf .toolchain/test
    install_package test "${packages[@]}" || {
      echo "The tests need Python, R and linters from conda-forge. Install micromamba" \
        "(https://mamba.readthedocs.io) and run this command again." >&2
      exit 1
    }
    echo "${packages[*]}" >$stamp
  fi
  export PATH="$root/.toolchain/test/bin:$PATH"
  install_postgresql
}

# The tests of the OMOP reader start a server from this prefix.
install_postgresql() {
  [ -x .toolchain/postgresql/bin/postgres ] && return
  rm -rf .toolchain/postgresql
  install_package postgresql postgresql=17 || {
    echo "The tests need PostgreSQL from conda-forge. Install micromamba and run this command again." >&2
    exit 1
  }
}

install_browser() {
  command -v chromium >/dev/null && command -v chromedriver >/dev/null && return
  if [ "$(id -u)" != 0 ] || ! command -v apt-get >/dev/null; then
    echo "The console tests need chromium and chromedriver on PATH" \
      "(Debian: apt-get install chromium chromium-driver)." >&2
    exit 1
  fi
  apt-get update -qq
  DEBIAN_FRONTEND=noninteractive apt-get install -qq --yes chromium chromium-driver >/dev/null
}
