#!/usr/bin/env bash
# Runs one job with curl, openssl, xxd and jq, and prints its certificate file. It verifies nothing:
# pass the file to `tallyport verify`. docs/device-api.md explains each step.
#
#   examples/submit/submit.sh MANIFEST DEVICE_DIRECTORY KERNEL INPUT > certificate.json
set -euo pipefail
usage="usage: $0 MANIFEST DEVICE_DIRECTORY KERNEL INPUT"
manifest=${1:?$usage} directory=${2:?$usage} kernel=${3:?$usage} input=${4:?$usage}
message_file=$(mktemp)
trap 'rm -f "$message_file"' EXIT

# Bytes are hexadecimal text until the last moment.
encode_text() { printf '%02x' "$(printf %s "$1" | wc -c)" && printf %s "$1" | xxd -p | tr -d '\n'; }
convert_to_base64() { xxd -r -p <<<"$1" | openssl base64 -A; }
hash_input() { openssl dgst -sha256 -r | cut -c1-64; }
# build_layout TAG BODY
build_layout() { xxd -r -p <<<"01$1$consortium_id$2"; }
sign_layout() {
  build_layout "$1" "$2" >"$message_file"
  openssl pkeyutl -sign -rawin -inkey "$directory/key.pem" -in "$message_file" | xxd -p | tr -d '\n'
}
# call_pinned KEY CURL_ARGUMENTS...: --insecure turns off the check of a CA and a name, not the pin.
call_pinned() {
  local pin
  pin=$(xxd -r -p <<<"302a300506032b6570032100$1" | openssl dgst -sha256 -binary | openssl base64 -A)
  curl --globoff --silent --show-error --fail --retry 5 --insecure --pinnedpubkey "sha256//$pin" "${@:2}"
}
call_seat() { call_pinned "$seat_key" -H "Authorization: Bearer $token" "https://$seat_address/$1" "${@:2}"; }
call_method() { call_seat "tallyport.device.v1.DeviceService/$1" -H 'Content-Type: application/json' --data "$2"; }
# list_owner_values KEY prints that key's value in each [[owners]] table of the manifest.
list_owner_values() { tr -d '\r' <"$manifest" | sed -n "/^\[\[owners\]\]/,/^\$/s/^$1 = ['\"]\(.*\)['\"]\$/\1/p"; }

consortium_id=$(jq -r .consortium_id "$directory/identity.json")
owner=$(jq -r .owner "$directory/identity.json")
name=$(jq -r .name "$directory/identity.json")
owner_line=$(list_owner_values name | grep -nFx "$owner" | cut -d: -f1) || {
  echo "$manifest has no owner $owner; this script follows no amendments, so use tallyport submit" >&2
  exit 1
}
owner_index=$(printf '%02x' $((owner_line - 1)))
seat_address=$(list_owner_values seat_address | sed -n "${owner_line}p")
seat_key=$(list_owner_values seat_tls_key | sed -n "${owner_line}p")

# 1. The token: a ReadAuthorization (tag 05) of a device (role 01) for its owner's seat.
token="$owner/device/$name/$(sign_layout 05 "${owner_index}01$(encode_text "$name")$owner_index")"

# 2. The device's head.
head=$(call_method GetDeviceHead "{\"device\": \"$owner/$name\"}")
sequence=$(($(jq -r '.sequence // 0' <<<"$head") + 1))

# 3. The Request (tag 03): kernel version 1, 200 ms, no parameters, capture time or reference.
request=$owner_index$(encode_text "$name")$(printf '%016x' "$sequence")$(jq -r .requestDigest <<<"$head")
request+=$(encode_text "$kernel")$(printf '%04x%08x' 1 200)$(encode_text "")
request+=$(hash_input <"$input")$(printf '%08x%016x' "$(wc -c <"$input")" 0)$(encode_text "")
request_digest=$(build_layout 03 "$request" | hash_input)

# 4. The Submission (tag 04), and the ack.
signature=$(sign_layout 04 "$request_digest$owner_index")
ack=$(call_method Submit "{\"request\": \"$(convert_to_base64 "$request")\", \"signature\": \"$(convert_to_base64 "$signature")\"}")
jq '.job.proof = "..."' <<<"$ack" >&2
jq -e '.conflict != true' <<<"$ack" >/dev/null

# 5. The input, under an upload authorization (tag 17, hexadecimal 11): to the relay, or else to the replicas.
# upload_input FILTER sends it to each worker that this jq filter selects, and fails if none takes it.
upload_input() {
  local status=1 key address
  while read -r key address; do
    call_pinned "$key" --upload-file "$input" -H "Tallyport-Upload-Authorization: $(sign_layout 11 "$request_digest$key")" \
      "https://$address/v1/inputs/$request_digest" >&2 && status=0
  done < <(jq -r "$1 | .tlsKey + \" \" + .address" <<<"$ack")
  return $status
}
upload_input '.job.relay // empty' || upload_input '.job.replicas[]?' || echo "no worker took the input" >&2

# 6. The certificate.
call_seat "v1/certificates/$owner/$name/$sequence?wait_ms=30000"
