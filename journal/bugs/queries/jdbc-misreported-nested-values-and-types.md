# JDBC misreported nested values and types

Date: 2027-01-10. Area: queries. Status: fixed.

**Found** by an independent test of the driver.

| Fault | Cause | Fix | Test in `OwnJdbcDriverIT` |
|---|---|---|---|
| A struct lacked its null members, and an inner map was a list of entries | Arrow's vectors give them so | `Nested` rebuilds a value by its column's type | `aStructHasItsNullMembersAndAnInnerMapIsAMap` |
| `getParameterMetaData` said that everything is text | Parameters travel as text | The server puts the type into the parameter's name | `parametersHaveTheTypesOfTheirPlaces` |
| `setObject` ignored `DATE`, `TIME` and `VARCHAR` for most classes of `java.time`, so 23:30 at -05:00 became the next day | Only one pair was converted | Each is converted or refused | `aValueIsConvertedToTheTypeThatItsSetterNames` |
| `setObject` with `OTHER` and a scale of 0 made 2 of 1.55 | The scale applied to every type | It applies to `DECIMAL` and `NUMERIC` | the same |
