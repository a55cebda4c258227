# The PostgreSQL driver printed a refused URL with its password

**Found by** an independent model tester of the operator's tools.

**Symptom.** `job submit` refused `postgres://loader:Xy7?kQ=9z@HOST/shop`, but standard error first showed the whole URL in a warning of the driver.

**Cause.** The check for credentials took `?kQ=` for a parameter. `Driver.parseURL` logs through `java.util.logging`, which the product does not configure.

**Fix.** Every command and node turns the driver's loggers off. A first fix covered only `org.postgresql.Driver`, and a second tester saw another print a password as an invalid port. The product's own errors name the cause.

**Limit.** A password that makes a valid URL, such as `12/a?k=x`, cannot be told from a port, a database and a parameter.

**Cost.** None measured.

**Test.** `MainTest.logsNoMalformedUrlThatMayHoldAPassword`, which failed before the fix.
