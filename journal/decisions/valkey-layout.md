# Valkey's layout, with room for windows, expiry, averages and `shard_by: group_key`

The [new commit](valkey-commit.md) had to fit features that are not built yet, so that they need no second migration. Only the rows marked *built* exist. The others are decisions without measurements. [Windows](windows.md) got another layout, which all stores share: their buckets are in two fields, and one horizon serves all resolutions.

| Data | Where | State |
|---|---|---|
| A group | One hash, with a field for each selected column | Built, as in 0.5.0 |
| Counts that tell a sum of zero from null | One field for each key in `epochlog:counts:…` or `epochlog:job-counts:…` | Built, as in 0.5.0 |
| The key list | Digests in `epochlog:key-digests:N:PREFIX`, and their latest changes in `epochlog:key-updates:N:PREFIX` | Built |
| Progress | One field for each vnode in the sink's progress hash | Built, as in 0.5.0 |
| State of `avg`, a variance or `ORDER BY` | Further fields of the group's hash, whose names start with `_` | Decided |
| A window's bucket | One field `RESOLUTION_SECONDS:START_SECONDS` of the group's hash. Its value is a JSON array with the text of each state column. | Decided |
| The range of a group's buckets | The fields `_oldest` and `_newest` | Decided |
| The expiry horizon | `epochlog:horizon:N:PREFIX`, with a field for each resolution | Decided |
| Progress under `group_key` | One field `bucket:N` in the progress hash, with the present owner token and script count | Decided |

## Reasons

- **The script knows no aggregate.** It takes generic `HSET`, `HDEL` and `DEL` commands, so a new merge function or a varying list of fields changes only `PartPlanner`. The worker has the whole state, so it can also write a plain `avg` as a divided value beside its hidden fields.
- **Hidden state is in the group's hash,** because a field in a shared hash costs about 100 bytes, and one in a small hash about 20. The present counts stay where they are, since 0.5.0 must continue them.
- **One field for each bucket,** and not for each bucket and column. Four windows then change four fields of one key for a row, whatever the number of columns. Their about 80 buckets stay below the 128 fields up to which every tested server keeps a hash compact; a value above 64 bytes ends that too. Numbers are JSON strings, because `cjson` would round them.
- **`_newest` is the guard's field.** The key list names one field of each sink, and a bucket's field comes and goes.
- **The horizon's name has no sink id,** because an application knows only the prefix. A commit that was planned at an older horizon may write a bucket behind the present one. No read uses that bucket, so the horizon need not be part of the state version.
- **Expiry is a commit without rows.** `CommitScript.releaseDeletedKeys` already locks a page of keys, reads them, and deletes their metadata. The list has no key names, so an expiry pass takes its pages from `SCAN`, with the cursor in the progress hash. A key that gets a row drops its own old buckets when `_oldest` is behind the horizon.
- **Under `group_key`** each key has one owner, so no lock is ever contended. A large commit already applies one unit of progress in several scripts.

The read function of a window must merge decimal text in Lua. `merge.lua` of commit `e85b3ebb` has that arithmetic.
