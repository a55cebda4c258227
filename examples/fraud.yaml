# Velocity features of cards and merchants, from a topic of JSON payments. read-features.sh reads them.
name: fraud
parallelism: 4
backlog_cap: 1GiB
checkpoint_interval: 100ms
schema:
  key: [card_id]
  columns:
    - {name: card_id, type: string}
    - {name: merchant_id, type: int64}
    - {name: amount, type: int64}
    - {name: status, type: string}
    - {name: country, type: string}
    - {name: paid_at, type: timestamp}
source: {type: kafka, bootstrap_servers: "localhost:9092", topic: payments}
sinks:
  - name: cards
    type: valkey
    url: redis://localhost:6379
    key_prefix: "card:"
    query: >
      SELECT card_id, count(*) AS payment_count, avg(amount) AS mean, stddev_samp(amount) AS deviation,
             sum(CASE WHEN extract(hour FROM paid_at) < 6 THEN amount ELSE 0 END) AS night_total,
             last(country ORDER BY paid_at) AS last_country
      FROM log GROUP BY card_id
    windows: {time_column: paid_at, sizes: [5m, 1h, 24h, 30d]}
  - name: merchants
    type: postgres
    url: jdbc:postgresql://localhost:5432/fraud
    user: postgres
    table: merchants
    query: >
      SELECT merchant_id, count(*) AS payment_count, max(amount) AS largest,
             count(*) FILTER (WHERE status = 'declined') AS decline_count
      FROM log GROUP BY merchant_id
    windows: {time_column: paid_at, sizes: [1h, 24h, 7d]}
  - name: merchant_hours
    type: postgres
    url: jdbc:postgresql://localhost:5432/fraud
    user: postgres
    table: merchant_hours
    query: >
      SELECT merchant_id, date_trunc('hour', paid_at) AS paid_hour, count(*) AS payment_count,
             sum(amount) AS total
      FROM log GROUP BY 1, 2
    expire: {column: paid_hour, after: 90d}
