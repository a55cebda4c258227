# Nodes started with keys that no handshake could use

**Found by** an independent model tester.

**Symptom.** With P-521 or Ed25519 certificates from the user's own authority, every node started and every connection failed, with advice about the wrong cluster.

**Cause.** The JDK reads those keys, and the TLS engine's default signature algorithms do not include them.

**Fix.** A process refuses such a certificate at its start, and names the supported types: P-256, P-384 and RSA.

**Cost.** None.

**Test.** `SecurityTest.refusesKeyThatNoHandshakeCouldUse`.
