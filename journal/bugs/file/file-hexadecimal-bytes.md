# Hexadecimal bytes in a file were decoded as Base64

**Found by** an independent model tester of the file source.

**Symptom.** `0xDEADBEEF` and an MD5 digest were saved as other bytes, without an error.

**Cause.** Nearly all hexadecimal text is also Base64.

**Fix.** A value of `0x` and hexadecimal digits, or of an even number of them in one case, stops the file until `hex_bytes` says which it is. A guess for each value would misread some values of a Base64 column.

**Cost.** A Base64 file with such a value needs `hex_bytes: false`; by arithmetic, that is 1 of 130 random values of 3 bytes, and 1 of 33,000 of 6 bytes.

**Test.** Cases of `ValueSpellingTest`.

**Sibling.** The Kafka source's plain JSON misread the same values. It now stops likewise, has the same option, and applies it to a tombstone's key too. Test: `ConnectRecordTest.plainJsonNeedsAnOptionForBytesThatAreHexadecimalAndBase64`.
