# Two waits that safety requires

**Finder:** a model's audit of the promises. Neither is fixed.

**One of three coordinators is down, and a second one crashes.** Let A and B commit an entry that C lacks. A goes down, and B restarts from an older copy of its disk. B and C then have exactly the state of a run in which the entry never existed and B merely crashed. Any rule that elects a leader in that run loses the entry in this one, and a rolled-back disk is within the fault model. Only a witness outside B's disk can tell them apart, as the peer does after a clean stop. Expected failure: `TimeBoundIssuesTest.electsALeaderAfterACrashInABareMajority`.

**A clock is outside a certificate's validity.** A node cannot tell its own wrong clock from an expired certificate, and accepting both would end expiry, which is the only limit on a leaked key. Expected failure: `CertificateValidityTest`.

The start of the validity protects nothing, so generated certificates now start in 1970, and no longer a day before their creation. A clock that is behind accepts them. Test: `issuesCertificatesThatAClockAtTheUnixEpochAccepts`.
