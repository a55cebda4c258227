-- The table of the benchmark row. "epochlog verify shard" reads the order of insertion from
-- _position. Cached values are safe for that, because a vnode moves only to a newer connection.
CREATE TABLE card_events (
  _position bigint GENERATED ALWAYS AS IDENTITY (CACHE 10000), _epoch bigint, _seq bigint,
  card_token uuid, event_id uuid, source_sequence bigint, event_time timestamptz,
  merchant_id bigint, amount_cents bigint, _vnode integer, bin integer, acquirer_id integer,
  authorization_code integer, client_ip integer,
  feature_1 real, feature_2 real, feature_3 real, feature_4 real, feature_5 real, feature_6 real,
  currency smallint, mcc smallint, merchant_country smallint, issuer_country smallint,
  card_present smallint, card_brand smallint, card_type smallint, channel smallint,
  entry_mode smallint, verification_method smallint, transaction_type smallint,
  response_code smallint, terminal_id text
) WITH (autovacuum_enabled = off);

CREATE TABLE card_features (
  card_token uuid PRIMARY KEY, event_count bigint, amount_cents bigint, event_time timestamptz
);
