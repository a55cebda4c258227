# `job update` from another directory skipped new files and loaded foreign ones

Found by two independent model testers, of the file source and of the operator's tools. Every command succeeded, and 10 of 20 rows were missing.

**Cause.** If the text of `path` was unchanged, files were listed in the directory of the submission, and not in that of the job file.

**Fix.** They are always listed from the job file. Split ids stay relative to the stored directory. A file that has the name and content of a known one is skipped, so a copy of the whole project still updates the job. New files are added only if the unfinished ones are among the matches, because an unread file that was moved would otherwise be read twice. If the job file matches nothing while the stored directory has new files, the update fails and names the directory.

**Cost.** An update from another directory reads the files that have a known name.

**Tests.** `FileUpdateTest.addsTheNewFilesBesideAMovedJobFile` and the four tests after it.
