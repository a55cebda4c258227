# A worker's time zone changed what triggers and defaults computed

**Symptom.** With one of two workers in Tokyo, a trigger gave 503 of 1,000 rows the next day, although the database and the role were set to UTC.

**Cause.** The JDBC driver (42.7.15) always sends the JVM's zone in its startup message, which outranks every setting of the server. It has no option to omit it. It also sends `DateStyle=ISO`, which hides the date order of a database or a role.

| Option | Assessment |
|---|---|
| Run every worker in UTC | Equal on all workers, and wrong for a database in another zone |
| `RESET TimeZone` | Returns to the startup message's value |
| Read `pg_db_role_setting` | Misses `postgresql.conf`, where the zone usually is, and which an ordinary role cannot read |
| Remove the parameter from the message | Chosen. The server and PgBouncer then treat the sink as they treat `psql`. It needs a forwarding TLS socket. |

`DateStyle` must stay, because the driver closes a session with another output format. The date order therefore comes from `pg_db_role_setting`. So does the zone under GSS encryption or a user's socket factory, where the message cannot be filtered.

**The same kind elsewhere.** SQL is built with `formatted`, whose `%d` uses the digits of the default locale, so the process now sets `Locale.ROOT`. The locale also selects the encoding of file names, and `TZ` selects SQLite's `localtime`. The launcher sets `LC_ALL=C.UTF-8` and removes `TZ`, which leaves the zone of the machine that holds the SQLite file. `TZ=UTC` would have changed what `localtime` means for every existing user.

**A wrong guess.** Filtering alone seemed enough behind PgBouncer. But it gives a client the zone of the pool's first session, so a later `ALTER ROLE` had no effect. The sink therefore also applies a zone from `pg_db_role_setting` itself, unless the URL's `options` set one.
