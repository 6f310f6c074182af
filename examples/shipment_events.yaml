# Tidewater Freight's table: the last minutes in a log, the last day in a row store, and history in files.
#
#   bin/fedcat table create -f examples/shipment_events.yaml
#
# A location that is a relative path goes under --store-dir. 'fedcat up --secured' allows each table NAMESPACE/TABLE there.
# 'move' tells 'fedcat workers' where a source's rows go, how long they stay first, and how often each lane is handed off.
# A day in a row store suits up to about 300 events a second. For more, move the log to files: see docs/stores.md.
table: tidewater.shipment_events

columns:
  - {name: event_id, type: long, key: true}
  - {name: shipment_id, type: long}
  - {name: event_time, type: timestamptz}
  - {name: status, type: string}
  - {name: port, type: string}
  - {name: weight_kg, type: double}

sources:
  - {name: log, kind: log, lanes: 256, location: tidewater/shipment_events/log, move: {to: rows, leave: 2m, every: 30s}}
  - {name: rows, kind: rows, lanes: 16, location: tidewater/shipment_events/rows, move: {to: files, leave: 1d, every: 30s}}
  - {name: files, kind: files, location: tidewater/shipment_events/files}
