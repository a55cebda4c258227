# File source

## Byte offsets from library parsers

A checkpoint needs the byte offset after each row, and parsers buffer ahead. `LineReader` owns the bytes, and gives the parser one line per read. The parser asks for more only within a quoted CSV field, so the reader's position is always a record's end and the project has no quoting logic of its own. FastCSV's trimming parser reads on after a lone CR, so in that mode a lone CR is passed as LF.

The first JSON version created a Jackson parser per line, and allocated 792 bytes per row. One parser per file allocates 120. Run alternately on a machine at load average 40, the old version read 0.60, 0.64 and 0.98 million rows per CPU second. The new one, which also scans for line breaks eight bytes at a time, read 1.11, 0.57 and 0.96. So only the gain in allocation is established. CSV read 1.4 to 1.6 million rows per second at load average 25, and, after those changes, 0.9 to 1.1 million at 40; the cause of that difference was not isolated. The remaining allocation was not profiled.

## Changed files

A checksum of the whole prefix would make recovery read every saved byte again. The offset holds a checksum of the first and the last KiB, which catches replacement, truncation and any edit that shifts the offset, and lets the user correct later lines.

A file that an editor has truncated and half rewritten looks like one that ends early. So a stopped split resumes only when its file is unchanged between two checks.

## Variations

Of 76 CSV and 55 JSON Lines rewrites of a sample, 53 and 37 gave the same rows. The rest changed values on purpose or were refused with a message, except one: a spreadsheet's row of totals fitted the schema and was read as data. It is now refused. Python's bare `NaN` was refused, and is now accepted in floating-point columns.

After the reader's buffers changed, 55 of 79 CSV and 23 of 36 JSON Lines rewrites of another sample gave the same rows, also with a restart after each row, and none was misread. One refusal was needless: `2 345,125` counted as ambiguous, because a number could mix its group separators. With `decimal_separator: "."` it would have been read as 2345125. A number now has one kind of group separator. In a job file, a non-breaking space after a colon gave a YAML error that did not name it, and now does.

A third sample gave the same rows for 53 of 80 CSV and 38 of 54 JSON Lines rewrites. One differed without a message: an export that quotes every field writes null as `""`, which a text column read as an empty string, and `null_values` did not apply to it either. A quoted header cannot decide this, since a writer may quote its header and strings and still leave nulls bare. The default therefore keeps the text, as PostgreSQL's `COPY` does, and `quoted_nulls` selects the other reading.

## Large records

A worker with 64 files of 15 MB lines ran out of heap after 10 rows: each actor's line buffer and parser kept the size of their largest record. A poll now ends by shrinking the buffer and dropping the parser. Closing the file would have been simpler, but other encodings than UTF-8 reread it from the start.

That alone only delayed the failure, to 41 rows. The stream of `Files.newInputStream` keeps the last array that it filled, so a grown buffer is now filled through a small one.
