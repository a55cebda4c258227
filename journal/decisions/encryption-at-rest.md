# Blocks are encrypted by section, with keys derived from a random salt

`grep` found a card number in three blob files. The options were compared by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| Nonces | Each encoder draws a salt of 128 bits and counts its blocks. The salt and the counter's high bits derive the key. | Random nonces under the log's key: 1,200 blocks a second of about 20 sections reach the limit of 2^32 in two days. Generation and segment numbers: a restored coordinator can repeat them. |
| Unit | A section, so that a reader decrypts only what it fetches | The whole block |
| Checksums | Of the ciphertext, so repair and verification need no key | |
| Plaintext blocks | Refused in a log that was encrypted from its start, or whoever can write a blob file could substitute rows | |
| Rotation | The log's key is wrapped anew. RFC 3394 is deterministic, so an update without a new key changes nothing. | Rewriting blobs |

A client of 0.3.0 would write plaintext into an encrypted log, so the coordinator refuses a writer that does not declare encryption.

## Cost

`bench --rate 600000 --actors 120 --warm-up 24s --duration 10s --retention 0s`, with one worker, on four reserved cores of a busy machine, alternately. Rows per core-second were 640k, 568k and 635k without a key, and 634k and 552k with one. The third encrypted run was cut off. The pairs differ by 1% and 3%, which is below the noise. A row takes 0.2 bytes more.
