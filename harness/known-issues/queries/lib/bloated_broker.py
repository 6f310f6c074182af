"""Answers each request for Kafka's versions. Arguments: a port, and how many entries each reply has, of 10,000 unknown fields each.

Every connection of fedcat's probe gets a plain reply, since the probe takes only a short one.
"""
import socketserver, struct, sys

API_VERSIONS = 18
MOST_FIELDS = 10_000


def varint(number):
    return bytes([number]) if number < 0x80 else bytes([number & 0x7F | 0x80]) + varint(number >> 7)


def entry(key):
    return struct.pack(">hhh", key, 0, 0) + varint(MOST_FIELDS) + b"\x63\x00" * MOST_FIELDS


class Broker(socketserver.StreamRequestHandler):
    def handle(self):
        while len(length := self.rfile.read(4)) == 4:
            request = self.rfile.read(struct.unpack(">i", length)[0])
            key, _, correlation = struct.unpack(">hhi", request[:8])
            if key != API_VERSIONS:
                return
            entries = 0 if b"fedcat-check" in request else int(sys.argv[2])
            reply = struct.pack(">ih", correlation, 0) + varint(entries + 1) + b"".join(map(entry, range(entries))) + bytes(5)
            self.wfile.write(struct.pack(">i", len(reply)) + reply)


socketserver.ThreadingTCPServer.allow_reuse_address = True
socketserver.ThreadingTCPServer(("127.0.0.1", int(sys.argv[1])), Broker).serve_forever()
