#!/usr/bin/env bash
# Prints the features of fraud.yaml for one payment as JSON, with one call to each store.
set -euo pipefail

card_id=${1:?usage: read-features.sh CARD_ID MERCHANT_ID}
merchant_id=${2:?usage: read-features.sh CARD_ID MERCHANT_ID}

# A key escapes backslashes and colons.
card_id=${card_id//\\/\\\\}
card=$(valkey-cli -e -u "${VALKEY_URL:-redis://localhost:6379}" \
  FCALL_RO epochlog_get_windows 2 epochlog:horizon:1:card: "card:${card_id//:/\\:}")

merchant=$(psql -XAt -v ON_ERROR_STOP=1 -v merchant_id="$merchant_id" \
  "${POSTGRES_URL:-postgresql://postgres@localhost:5432/fraud}" <<'SQL'
SELECT json_object_agg(window_size, features) FROM merchants_windows(:'merchant_id') features
SQL
)

printf '{"card": %s, "merchant": %s}\n' "$card" "$merchant"
