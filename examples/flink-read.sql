-- Prints the running number of payments in the job of flink-sql.yaml.
SET 'execution.checkpointing.interval' = '1s';

CREATE TABLE card_totals (card_id BIGINT, payment_count BIGINT)
  WITH ('connector' = 'epochlog', 'config' = '/etc/epochlog/consumer.yaml', 'job' = 'card-totals',
        'consumer' = 'flink', 'scan.changelog-mode' = 'retract');

CREATE TABLE console (payment_count BIGINT) WITH ('connector' = 'print');

INSERT INTO console SELECT SUM(payment_count) FROM card_totals;
