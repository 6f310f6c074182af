#!/usr/bin/env python3
"""A producer promotes an Avro float to a double. The partition should wait for a wider column, but the value is rounded.
Cause: a float column rounds whatever number it gets. The control's column is a double."""

from rig import CONTROL, avro, read_topic, record, register, run


def case():
    before, after = record(id="long", v="float"), record(id="long", v="double")
    records = [register(before) + avro(before, {"id": 1, "v": 1}), register(after) + avro(after, {"id": 2, "v": 2**24 + 1})]
    found = read_topic({"id": "long", "v": "double" if CONTROL else "float"}, records, "id, v::BIGINT AS v")
    right = [[1, 1], [2, 2**24 + 1]]
    return "the rows", right, right if "Widen the column" in found else found


run(case)
