# A UTF-8 byte order mark under another encoding gave wrong values

**Found** by an independent model tester of the connectors, with Excel's two CSV formats in one directory. With `encoding: windows-1252` and `unknown_fields: ignore`, both advised by errors, the UTF-8 file's first column was null and its other text was altered.

**Cause.** The mark was decoded in the job's encoding, and became part of the first field's name or of a title.

**Fix.** A file with that mark stops before its first row unless the encoding is UTF-8. The error names both ways on. Reading such a file as UTF-8 was not tried: offsets count decoded bytes and do not record their encoding, so a file that 0.4.0 has begun would no longer match its offset. For the same reason only a file without saved lines is checked.

**Cost.** One more open of each file, in encodings other than UTF-8.

**Test.** `ByteOrderMarkTest`
