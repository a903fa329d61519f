#!/bin/sh
# The HTTP API from a shell. It stores one made-up observation, and erases it again.
#
# sh examples/curl.sh DATA_FOLDER SEGMENT
set -eu
api=$(cat "$1/api-url")
token=$(cat "$1/token")
segment=$2

call() {
    path=$1
    shift
    curl --silent --show-error --fail-with-body --noproxy '*' \
        --header "Authorization: Bearer $token" --header 'Content-Type: application/json' \
        "$@" "$api$path"
}

call "/v1/ask?segment=$segment&time=08:10&weather=rain&mode=car"

call /v1/trip --data @- <<JSON
{"segments": [$segment], "time": "08:10", "weather": "rain"}
JSON

call /v1/observations --data @- <<JSON
[{"id": "example", "segment": $segment, "time": "2027-01-04T08:10:00", "weather": "rain", "seconds": 61,
  "mode": "bus", "ongoing": false, "source": "curl-example"}]
JSON

call /v1/erase --data '{"sources": ["curl-example"]}'

call /v1/status
