-- Prints a shard's progress and the states of its sessions once a second, as JSON lines.
SELECT json_build_object(
  'time', round(extract(epoch FROM clock_timestamp()), 2),
  'epoch', min(last_epoch),
  'rows', sum(sequence_sum),
  'updates', (SELECT n_tup_upd FROM pg_stat_user_tables WHERE relname = 'card_features'),
  'busy', EXISTS (SELECT FROM pg_stat_activity WHERE backend_type = 'client backend'
    AND state = 'active' AND wait_event IS DISTINCT FROM 'ClientRead' AND pid <> pg_backend_pid()))
FROM epochlog_progress WHERE start_vnode >= 0
\watch 1
