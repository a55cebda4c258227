-- Writes the totals of 10,000 random payments to the job of flink-sql.yaml.
SET 'execution.checkpointing.interval' = '1s';

CREATE TABLE payments (card_id BIGINT NOT NULL, amount BIGINT)
  WITH ('connector' = 'datagen', 'number-of-rows' = '10000',
        'fields.card_id.min' = '1', 'fields.card_id.max' = '100',
        'fields.amount.min' = '1', 'fields.amount.max' = '20000');

CREATE TABLE card_totals (card_id BIGINT PRIMARY KEY NOT ENFORCED, payment_count BIGINT, total BIGINT)
  WITH ('connector' = 'epochlog', 'config' = '/etc/epochlog/writer.yaml', 'job' = 'card-totals');

INSERT INTO card_totals SELECT card_id, COUNT(*), SUM(amount) FROM payments GROUP BY card_id;
