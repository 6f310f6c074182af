"""Speaks to a voter's peer port with a read replica's certificate, and only announces nodes."""
import socket, ssl, struct, threading, time

ANNOUNCE = 7  # Its place in MessageType.


def number(value):
    return bytes([value]) if value < 128 else bytes([value & 127 | 128]) + number(value >> 7)


def text(value):
    return number(len(value)) + value.encode()


def announce(w, own, members, role):
    """Goes on, twice a second, until the event that it returns is set."""
    name, stop = own.split('@')[0], threading.Event()
    tls = ssl.create_default_context(cafile=w.sec + '/ca.pem')
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    tls.load_cert_chain(f'{w.sec}/node-{name}.pem', f'{w.sec}/node-{name}.key')
    peer = tls.wrap_socket(socket.create_connection(('127.0.0.1', w.base + 5), 30), server_hostname='127.0.0.1')
    replies = peer.makefile('rb')
    send = lambda id, payload: peer.sendall(struct.pack('>iq?', len(payload), id, False) + payload)
    send(0, text('fedcat-peer-3') + text(w.cluster) + text(own) + text('n0') + number(ANNOUNCE))

    def loop():
        try:
            for _ in range(400):
                for member in members:
                    send(1, text(member) + text('') + number(role) + number(100))
                    replies.read(struct.unpack('>iq?', replies.read(13))[0])
                if stop.wait(0.5):
                    return
        except (OSError, struct.error):
            pass
    threading.Thread(target=loop, daemon=True).start()
    return stop
