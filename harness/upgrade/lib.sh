# What the scripts here share. They run in the repository's root, and need curl, jq and flock. BASE_PORT chooses a cluster's ports.
# shellcheck disable=SC2034
set -euo pipefail
cd "$(dirname "${BASH_SOURCE[0]}")/../.."
unset FEDCAT_URL FEDCAT_SQL_URL
export AWS_EC2_METADATA_DISABLED=true
present=$PWD/bin/fedcat
samples=$PWD/harness/upgrade/samples
# The release that roll and torture upgrade from.
last_level=17
last_release=9929a886
table=shop.orders
work=$(mktemp -d "${TMPDIR:-/tmp}/fedcat-upgrade.XXXXXX")
witnesses=$(mktemp -d /dev/shm/fedcat-upgrade.XXXXXX)
home=

finish() {
  local status=$? cluster
  stop_jobs
  for cluster in "$work"/cluster*; do
    [[ ! -d $cluster ]] || "$present" cluster down --dir "$cluster" >/dev/null 2>&1 || true
  done
  rm -rf "$witnesses" ${home:+"$home"}
  if ((status)); then echo "The logs are in $work" >&2; else rm -rf "$work"; fi
}
trap finish EXIT

stop_jobs() {
  local job
  for job in $(jobs -pr); do kill "$job" 2>/dev/null || true; done
  wait
}

fail() { echo "FAILED: $*" >&2 && exit 1; }

expect() {
  [[ $3 == "$2" ]] || fail "expected $1 to be '$2'; found '$3'"
  echo "ok: $1 is ${2:0:100}"
}

# refused WHAT MESSAGE COMMAND...
refused() {
  ! "${@:3}" >"$work/refusal" 2>&1 || fail "expected a refusal of $1; found: $(cat "$work/refusal")"
  grep --quiet --fixed-strings -- "$2" "$work/refusal" || fail "expected '$2' in the refusal of $1; found: $(cat "$work/refusal")"
  echo "ok: $1 is refused with '$2'"
}

# await WHAT COMMAND...
await() {
  local deadline=$((SECONDS + 120))
  until "${@:2}" >/dev/null 2>&1; do
    ((SECONDS < deadline)) || fail "expected $1 within two minutes"
    sleep 0.2
  done
}

launcher_of() { echo "$(harness/upgrade/release "$1")/bin/fedcat"; }
is_ready() { curl --silent --fail --max-time 3 "$1/readyz"; }

# The rest use the release that $fedcat names.
fedcat=$present

# up NAME OPTION...
up() {
  "$fedcat" cluster up --dir "$work/cluster-$1" ${BASE_PORT:+--base-port "$BASE_PORT"} "${@:2}" >"$work/up.log"
  FEDCAT_URL=$(sed -n 's/^export FEDCAT_URL=//p' "$work/up.log")
  export FEDCAT_URL
}

# The prices repeat, so that the release of format 8 gives them a Bloom filter.
ingest() { seq "$2" "$3" | sed 's/.*/{"id":&,"price":12.5,"weight":0.1}/' | "$fedcat" ingest $table --source "$1"; }
move() { "$fedcat" mover $table --from "$1" --to files --leave 0s --every 0s --once; }
query() { "$fedcat" sql --csv "$@" | tr -d '\r'; }
all_rows() { query "SELECT * FROM $table ORDER BY id"; }
rows_at() { query --at "$1" "SELECT * FROM $table ORDER BY id"; }
counts() { query "SELECT count(*), count(DISTINCT id) FROM $table" | tail -n 1; }
history_up_to() { "$fedcat" table history $table --json --limit 1000 --before $(($1 + 1)) | jq --sort-keys .entries; }

# Definitions, manifests and disks name their own paths and addresses, so a sample always lies in the same place.
enter_sample() {
  home=/tmp/fedcat-sample-$1
  address=127.0.0.$((100 + $1))
  exec 8>"$home.lock"
  flock 8
  rm -rf "$home" && mkdir "$home"
}

configure_voter() {
  cat >"$work/node.yaml" <<YAML
cluster: sample
member: n1@$address:20400:20401
data_dir: $home/disk
witness_dir: $(mktemp -d "$witnesses/boot.XXXXXX")
retention_ms: 1000
snapshot_every: 200
YAML
}

start_voter() {
  "$fedcat" server --config "$work/node.yaml" >>"$work/node.log" 2>&1 8>&- &
  voter=$!
  export FEDCAT_URL=http://$address:20400
  await "the voter to serve" is_ready "$FEDCAT_URL"
}

kill_voter() { kill -KILL "$voter" && { wait "$voter" || true; } 2>/dev/null; }
