# Errors named no column or constraint unless the server spoke English

**Cause.** The sink shows an error's fields only if no trigger has raised it, because a trigger can put row values into them. It decided that by removing the English `COPY t, line 1` from the context, so any translated context looked like a trigger's.

**Fix.** The protocol has fields for the column, constraint and domain, but none for the context. The sink now records whether the statement was a `COPY`, and recognizes that line by the table's name and a number. The patterns were compared with the message catalogs of PostgreSQL 15, in which Japanese, Korean and Chinese change the word order. `SET lc_messages` would be simpler, but needs a superuser.
