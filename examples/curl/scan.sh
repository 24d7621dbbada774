#!/usr/bin/env bash
# Writes every record to a JSON Lines file, and resumes after any interruption.
set -euo pipefail

url=${1:?arguments: URL OUTPUT [PAGE_RECORDS]}
output=${2:?arguments: URL OUTPUT [PAGE_RECORDS]}
limit=${3:-1000}
checkpoint=$output.checkpoint
page=$output.page
start_histories=$output.histories

exit_with_error() {
  echo "$1" >&2
  exit 1
}

# fetch_response writes the body for a path to $page. curl repeats the request after a 429, a 503, a timeout or a refused connection.
fetch_response() {
  local attempt
  for attempt in 1 2 3 4 5; do
    curl --silent --show-error --fail-with-body --compressed --retry 8 --retry-connrefused --max-time 30 \
      --header "Telwick-History: ${history:-none}" --output "$page" "${url%/}$1" && return
    case $? in
      18 | 52 | 55 | 56) sleep "$attempt" ;; # --retry does not cover a broken connection.
      *) break ;;
    esac
  done
  exit_with_error "the request failed: $(jq -r '.error.message // empty' "$page")"
}

# A killed run can leave a child behind. Children inherit the lock, so this waits for them too.
exec 9>>"$output"
flock 9

# The first output_size bytes of the output hold the records before token.
token='' cluster_id='' output_size=0 history='' known_recoveries=''
if [[ -f $checkpoint ]]; then
  read -r token cluster_id output_size history known_recoveries <"$checkpoint"
fi
(($(wc -c <"$output") >= output_size)) || exit_with_error "$output is shorter than its checkpoint says"

if [[ -z $token || ! -f $start_histories ]]; then
  # The scan needs every partition, so it waits for the history of each.
  : >"$start_histories"
  for ((attempt = 0; ; attempt++)); do
    fetch_response /v1/histories
    [[ -n $token || -n $known_recoveries ]] || known_recoveries=$(jq -c .recoveries "$page")
    jq -r '.histories[].history' "$page" >>"$start_histories"
    [[ $(jq .is_partial "$page") == true ]] || break
    ((attempt < 20)) || exit_with_error "a partition is still unavailable after $attempt retries"
    sleep $((attempt < 10 ? attempt : 10))
  done
  sync "$start_histories"
fi
# The output of an earlier scan stays until the cluster has answered.
truncate -s "$output_size" "$output"

is_done=false
while [[ $is_done != true ]]; do
  sent_token=$token
  fetch_response "/v1/scan?token=$token&limit=$limit"
  read -r token page_cluster_id is_done history < <(jq -r '"\(.next_token) \(.cluster_id) \(.done) \(.history // "none")"' "$page")
  [[ ${cluster_id:=$page_cluster_id} == "$page_cluster_id" ]] || exit_with_error "the checkpoint is of another cluster, $cluster_id"

  # One more request follows the last page: its response lists the recoveries of the whole order.
  [[ $token == "$sent_token" ]] || is_done=false
  # Any other page can list a part of a known interval, so only its epochs are compared.
  jq -e --argjson known "${known_recoveries:=[]}" --argjson is_whole_order "$is_done" \
    '.recoveries | (if $is_whole_order then . - $known else map(.epoch) - ($known | map(.epoch)) end) == []' "$page" >/dev/null ||
    exit_with_error "a recovery may have lost writes during the scan: delete $checkpoint to start again"

  jq -c '.records[] | {key_base64: .key, value_base64: .value, version}' "$page" >>"$output"
  echo "$token $cluster_id $(wc -c <"$output") $history $known_recoveries" >"$checkpoint.tmp"
  sync "$output" "$checkpoint.tmp"
  mv "$checkpoint.tmp" "$checkpoint"
done

# This fails if a restore of every disk has lost writes that preceded the scan.
while read -r start_history; do
  fetch_response "/v1/histories/verify?history=$start_history"
done <"$start_histories"
rm "$checkpoint" "$page" "$start_histories"
