# After a change of encoding, a finished file was loaded twice or stopped the job

**Found by** an independent model tester of the file source's fixes. A moved project loaded 300 rows for 200, and a change to UTF-8 reported an intact file as truncated.

**Cause.** An offset's checksums are of the converted bytes. Only the check for a replaced file tried other encodings than the present one.

**Fix.** An update records the encoding that it replaces, as `former_encodings`. Every check of a finished file tries those, and the three usual ones for jobs that an earlier release updated.

**Cost.** A file that does not match is read once for each encoding. The first version chose the encoding by the first and last KiB, and an independent model tester stopped an intact file of ISO-8859-1 with it; a worker now compares all bytes before it reports a change.

**Test.** `FileUpdateTest.keepsAFinishedFileFinishedAfterAChangeOfEncoding`.
