# A proposed double rounded whole numbers

Date: 2027-01-09. Area: stores. Status: fixed.

Found as a lead of an independent test of outside formats.

**How it showed.** For an Avro union of `long` and `double`, `--from-topic` proposed a `double`, which rounds whole numbers above 2^53. So it did for JSON whose sample had such a number beside a fraction.

**Cause.** `Shape.wider` took a double for the widest of all numbers.

**Fix.** Such a field is proposed as JSON text, if a schema allows a long or the sample has so large a number.

**Test.** `TopicSamplerTest`: `avroIsJudgedByItsSchema` and `jsonIsJudgedByItsValues`.

**Cost.** Existing definitions keep their type, and rows that have moved stay rounded.
