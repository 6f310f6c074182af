#!/usr/bin/env bash
# The cache's store gives its index and then falls silent. A query whose only row is in the log waits for the cached file, instead of going
# on without it. With CONTROL=1 the store says at once that the file is gone.
. "$(dirname "$0")/lib/common.sh"
port=$(free_port)
# An S3 in memory. Once the file 'silent' exists it answers no request for a cached file, and notes that in the file 'asked'.
cat >"$W/s3.py" <<'PY'
import http.server, os, sys, time, urllib.parse
port, folder, objects = int(sys.argv[1]), sys.argv[2], {}


class S3(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def answer(self, status, body=b""):
        self.send_response(status)
        self.send_header("Content-Length", len(body))
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    def do_PUT(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        if "x-amz-decoded-content-length" in self.headers:
            rest, body = body, b""
            while size := int(rest.split(b"\r\n")[0].split(b";")[0], 16):
                rest = rest.split(b"\r\n", 1)[1]
                body, rest = body + rest[:size], rest[size + 2:]
        objects[urllib.parse.unquote(self.path).removeprefix("/lake/")] = body
        self.answer(200)

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        if "list-type" in url.query:
            prefix = urllib.parse.parse_qs(url.query)["prefix"][0]
            listed = "".join(f"<Contents><Key>{key}</Key><Size>{len(body)}</Size><LastModified>2020-01-01T00:00:00Z</LastModified></Contents>"
                             for key, body in sorted(objects.items()) if key.startswith(prefix))
            return self.answer(200, f"<ListBucketResult><IsTruncated>false</IsTruncated>{listed}</ListBucketResult>".encode())
        key = urllib.parse.unquote(url.path).removeprefix("/lake/")
        body = objects.get(key)
        if "/cache/files/" in key and os.path.exists(folder + "/silent"):
            open(folder + "/asked", "w").close()
            time.sleep(0 if os.environ.get("CONTROL") else 600)
            body = None
        if body is None:
            return self.answer(404, b"<Error><Code>NoSuchKey</Code></Error>")
        first, last = self.headers.get("Range", "bytes=0-")[6:].split("-")
        self.answer(200, body[int(first):int(last or len(body)) + 1] if first else body[-int(last):])

    do_HEAD = do_GET


http.server.ThreadingHTTPServer(("127.0.0.1", port), S3).serve_forever()
PY
python3 "$W/s3.py" "$port" "$W" 2>"$W/s3.log" &
PIDS+=($!)
cat >"$W/stores.json" <<JSON
{"s3://lake": {"s3.endpoint": "http://127.0.0.1:$port", "s3.path-style-access": "true", "client.region": "us-east-1",
               "s3.access-key-id": "test", "s3.secret-access-key": "test-secret"}}
JSON
export AWS_EC2_METADATA_DISABLED=true FEDCAT_STORES_FILE=$W/stores.json
wait_for_port "$port"
start_cluster catalog
cat >"$W/table.yaml" <<YAML
table: a.t
columns: [{name: id, type: long, key: true}]
sources: [{name: log, kind: log, lanes: 1, location: "$W/log"}, {name: files, kind: files, location: "s3://lake/t"}]
YAML
must table create -f "$W/table.yaml"
ingest a.t log '{"id":7}'
must renderer a.t --once
grep -q 'PUT .*/cache/indexes/' "$W/s3.log" || setup_failed "the renderer wrote no index"
touch "$W/silent"

# On a busy machine a cold process may give up on the index itself, so the same server is asked until it gets as far as the file.
start_sql_server
for _ in $(seq 20); do
  FEDCAT_SQL_URL=$SQL_URL "$FEDCAT" sql --csv 'SELECT sum(id) FROM a.t' >"$W/answer" 2>&1 &
  query=$!
  PIDS+=($query)
  for _ in $(seq 480); do ours "$query" && [[ ! -e $W/asked ]] || break; sleep 0.25; done
  [[ ! -e $W/asked ]] || break
  ! ours "$query" || setup_failed "the query hangs, but has not asked for a cached file"
done
[[ -e $W/asked ]] || setup_failed "no query asked for a cached file: $(tail -1 "$W/answer")"
start=$SECONDS
while ours "$query" && ((SECONDS - start < 20)); do sleep 0.25; done
! ours "$query" || bug "the only row is in the log, and the query has no answer 20 s after it asked the silent store for a cached file"
answer=$(tail -1 "$W/answer")
[[ $answer == 7 ]] || bug "the only row is in the log, and the query gave '${answer:0:160}'"
fine "the query was answered $((SECONDS - start)) s after it had asked for a cached file"
