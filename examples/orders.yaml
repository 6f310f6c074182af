# A keyed table that follows Debezium's changes of a PostgreSQL table. See docs/keyed-tables.md.
table: shop.orders
upsert: {format: debezium, order_by: [lsn], nulls: kept}  # Only with the guide's settings for the connector.
columns:
  - {name: id, type: long, key: true}
  - {name: status, type: string}
  - {name: total, type: "decimal(12,2)"}
  - {name: lsn, type: long}
sources:
  - name: log
    kind: log
    location: shop/orders/log  # For the real stream: kafka://HOST:9092/shop.public.orders
    lanes: 1
    mapping: {total: debezium_decimal(after.total), lsn: source.lsn}
    move: {to: files, leave: 10s, every: 10s}
  - {name: files, kind: files, location: shop/orders/files}
