# A JSON key that is data reached the status

Recorded as a limit in `../../decisions/ambiguous-files.md`. In `{"id":1,"Erika Mustermann":2}`, the name was shown as an unknown field.

**Cause.** A key counted as a field name if it looked like an identifier and stood beside known fields. No spelling separates a person's name from a field's.

**Fix.** An unknown key of a JSON record is never shown. The error has its position, and the most similar column. Names that a CSV header or an Avro or Protobuf schema declares are still shown.

**Cost.** The user looks up a new JSON field's name in the record.

**Test.** `FileSourceTest.keepsUnknownJsonKeyOutOfTheError`.
