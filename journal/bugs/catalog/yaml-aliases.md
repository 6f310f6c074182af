# A YAML alias was read as its name

Date: 2027-01-08. Area: catalog. Status: fixed.

## What happened

Jackson's YAML parser passes an alias on as a string. `mapping: {port: *p}` mapped a column to the field `p`, so it was null, and
`location: *db` made a local directory `db` in place of PostgreSQL. The same parser ignored tags, so `!env HOME` was the string `HOME`,
and read `lanes: 010` as 8. Definitions, commits and nodes' configurations all went through it.

## The fix

`Yaml.read` has SnakeYAML compose the document, and writes its nodes as Jackson's tokens, so the model's rules and messages stay.

| Option | Why not, or why |
|---|---|
| Refuse aliases | People write them, and the library can read them. |
| Load plain maps, and convert those | A scalar's text is lost: the field `no` becomes `false`, and `1.10` becomes `1.1`. |
| A parser of YAML 1.2 | It is one more library, and `1e3` and `010` are still numbers where a string belongs. |
| **Keep each scalar's text beside its value, and let the place decide** | Chosen. A string is always the text as it was typed. |

`010` and `1:30` mean different things in YAML 1.1 and 1.2, so they are refused where a number belongs.
The stores' settings are JSON, and now refuse a repeated key too, where the last one won.

## Wrong guesses

- SnakeYAML 2.5 can merge while it composes. On `&m {<<: *m}` it never ends, which hung the test for ten minutes. Merging is now
  part of our own walk, which counts values and depth.
- Jackson buffers the keys of a polymorphic object until it meets the type. With a codec, that buffer turned our scalars into objects.

## Checks

`YamlTest`. JSON that is indented with tabs is refused as before, with a message that names the tab.
